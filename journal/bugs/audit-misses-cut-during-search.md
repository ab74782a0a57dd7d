# The audit blamed a resume for a holder that was cut off as it asked

**Found by** a model tester, with the simulator: seed 9903 of its mode `forks`.

**How it showed.** The checker said that a healthy holder had had the result of a step that ran again. That holder was cut off from the gateway for 305 ms, from 3 ms after the resume began, so its answer came too late.

**Cause.** The checker asked whether the holder could be reached when the resume bound its stage. The search goes on after that.

**Fix.** A fault also counts if it began before the first stage's first input, which waits for the search. A later one still excuses nothing.

**Test.** `TestAResumeMayPassOverAHolderThatWasCutOffAsItAsked`, for both.

**What went wrong on the way.** The first form went by each stage's own first input, which for a later stage may come a whole rebuild after the search: `TestACutAfterTheSearchExcusesNoLaterStage`.

**Cost.** The record does not say whether the holder had answered, so a fault between its answer and that input is an excuse too.
