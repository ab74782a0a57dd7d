# A drain could make a resume copy its standby anew

**Found by** the simulator, when a change of timing made `TestAResumeKeepsItsStandbyThroughADrain` fail.

**How it showed.** A stage began to drain just as a long stream was resumed. A kill 0.7 s later cost 11 s.

**Cause.** The gateway acted on the drain before that stage had said whether it had the state. The old standby could not be adopted yet, so a new copy began.

**Fix.** Adoption is also waited for while the stage has yet to answer.

**Test.** `TestAResumeKeepsItsStandbyThroughADrainThatBeganFirst`.

**Cost.** None.
