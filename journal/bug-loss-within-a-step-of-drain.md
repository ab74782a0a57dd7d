# With large logs, two stages lost within a step of a handover cost a whole rebuild

**Found by** a model developer, with the simulator's runs of long histories.
**Open.**

**How it shows.** A middle stage of three is drained. Its heir and the stage before are lost 100 ms after the handover, and the stream waits 10 s, in 3 of 16 phases.

**Cause.** The reserve is sealed a few positions before the handover. The earlier stage's standby goes by the heir, so it can pass the reserve, and it has no outputs.

**What was fixed.** The reserve used to stay behind until its next copy was due, which could take seconds. It is now topped up at once: `TestAReserveCatchesUpOnceItIsTheStandby`. That may still have to wait for the later stage's step.

**Not tried.** Having the leaving holder tell its source the sealed reserve's length, and no more.

**Test.** `TestTwoStagesLostWithinAStepOfAHandover`, which is expected to fail.
