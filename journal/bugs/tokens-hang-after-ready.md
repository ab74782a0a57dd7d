# `Stream.Tokens` hung after a receive from `Ready`

**Found by** a model tester (report "engines").

**How it showed.** A program waited on `Ready`, and then ranged over `Tokens` of a generation that had ended. It never returned.

**Cause.** `Tokens` waited for the signal that the program had taken.

**Fix.** It takes first, and then waits. Its special case for a second loop went.

**Test.** `TestTokensGoOnAfterAReceiveFromReady`.

**Cost.** None.
