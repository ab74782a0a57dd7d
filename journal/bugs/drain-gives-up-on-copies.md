# A drain gave up on copies that were advancing

**Found by** a model tester of the fixes.

**How it showed.** With 14 streams of 60,000 positions, a drain left after 15 s with all of them exposed. One kill then failed ten as `stalled`.

**Cause.** Copies go at twice the engine's speed while nothing is exposed, so 15 s carry only 30 s of its work. The wait was 15 s whatever they did.

**Fix.** The 15 s count from the last progress of a reserve that has not caught up, for 4 minutes at most.

A run of long histories showed a second way to give up. A standby that had nothing yet was dropped from a draining holder at once, and that let a held first token go. It now stays while a token is held.

**Tests.** `TestADrainWaitsForAsLongAsItsCopiesAdvance` and `TestAFirstTokenIsHeldThroughAMoveOfItsStandby`.

**Cost.** Such a drain takes about half as long as its streams took to compute.

**Not tried.** Lifting the cap on the rate in a drain. It would only save time, and drains already come close to filling a cable.
