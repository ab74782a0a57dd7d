# The checker excused steps that ran twice

**Found by** a model tester (report `review`).

**How it showed.** A simulated gateway was paused for 110 ms, steps of a healthy stage ran twice, and the verdict was "promises kept". So it was for 104 of 20,000 seeds in which a stage lacked its large log.

**Cause.** The checker took a gateway's word that a binding was lost as proof that it had failed, and had a special excuse for large logs. The simulator judged the causes only in runs with no pause or cut at all.

**Fix.** Given the list of faults, the checker lets a step start again only if its process ended, failed the call, was cut off, or was paused for at least a permit. A gateway's pause is no excuse. The simulator now reports every fault to it, and `baton audit --faults` applies the same rule. The excuse for large logs is gone.

**Tests.** `TestARedoneStepNeedsARealFault`, and `TestAStepIsRedoneOnlyForACause`. Before the false alarms were mended, seeds 4753 and 27353 failed on pauses just under a permit.

**Cost.** A real machine may pause with nobody's help, and the record does not show that. `--partial` says so, and gives the old rule. `baton chaos` still only counts such failovers.
