# Move never returned after a pause

**How it showed.** A model tester paused a holder for 3 s as it released its name. The spare started from nothing, and `Move` waited for ever.

**Cause.** The old holder did not watch its notice, and offered the state after nobody could find the offer.

**Fix.** The offer ends with the notice, and `Move` then fails with `directory.ErrLost`. See [the rule](stopped-spare-loses-state.md).

**Test.** `TestAFaultAtEachStepOfAMove`. `Move` hung in two of its cases.

**Cost.** None.

**Why not post the notice again.** Another holder may have served and crashed in between, and epochs do not show that. The old state would then pass for the newest.
