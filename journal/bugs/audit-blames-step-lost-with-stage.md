# The audit blamed a step that was lost with its stage

**Found by** a model tester, by reading [the fix for early exits](audit-excuses-early-exit.md).

**How it showed.** A stage's drain timed out during a long call, or the stage was closed. Its heir ran the step again, as it must. `baton audit --faults` said that no fault explained that.

**Cause.** The audit took a process for lost only from the end of its record. A stage closes that after its goodbye, and up to 30 s later if its engine is still in a call. The gateway had given it up by then.

**Fix.** A node records that it is leaving before it tells any peer, and the audit goes by that time. A drain that ends in time still excuses nothing.

**Test.** `TestTheAuditExcusesAStepThatLeftWithItsStage`, with real nodes and their records.

**Cost.** One new kind of entry. Older records are judged as before.
