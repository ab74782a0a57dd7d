# Joined shares added up to 200%

**How it showed.** A model tester gave a version 100% just after a reset. The gateways came back with another at 100%, and the first answered 38 chats of 100.

**Cause.** The join of two forks united their shares with no look at the sum.

**Fix.** The newer shares are applied as a change to the older, which are lowered to what is left of their model. The controls now store each share's model. A share from an earlier release has none, so it counts against every model.

**Test.** `TestJoinedSharesStayWithinAWholeAndTheNewerWin`.

**Cost.** One more field in the stored value, which earlier programs ignore.
