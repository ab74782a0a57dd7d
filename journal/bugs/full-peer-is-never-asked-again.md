# A peer that was once full was never asked again

**Found by** two model testers (`core` and `record`).

**How it showed.** After the only peer had dropped a standby for lack of memory, the stream never got another. A kill 20 s later cost 11 to 16 s, and a drain handed nothing over.

**Cause.** The plan kept the holder that had refused, and nothing cleared it.

**Fix.** A refusal lapses after 2 s, unless a rebuild has diverged.

**Test.** `TestAPeerThatWasFullIsAskedAgain`.

**Cost.** A peer that stays full is asked again every 2 s.
