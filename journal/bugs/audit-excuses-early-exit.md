# The audit took a drained stage's exit for a loss

**Found by** a model tester, with [the steps that it missed across a resume](audit-misses-steps-across-resume.md).

**How it showed.** A drained stage left too soon with results, and their steps ran again. `baton audit --faults` counted them, and said that the promises were kept.

**Cause.** A record ended in the same way after a drain, after one that ran out of time, and after an engine's failure. The last two excuse a step.

**Fix.** The last entry says whether a drain had ended in time. Such a process is held to the same rules as one that still runs. The simulator's drains are judged so too, and 30,000 seeds found no stage that leaves too soon.

**Tests.** `TestADrainedHolderMayNotLeaveWithAResult` and `TestARecordSaysWhetherItsProcessDrained`.

**Cost.** None. The entry uses a field that was 0, so older records are read and judged as before.
