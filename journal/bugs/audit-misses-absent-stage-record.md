# The audit passed with a stage's record missing

**Found by** a model tester.

**How it showed.** With one machine's folder left out, or its record empty, `baton audit` saw 171 of 342 steps and said that the promises were kept.

**Cause.** It looked only for gateways with no record, and for a record with no steps at all.

**Fix.** The command fails if a frame was accepted from a stage's name and epoch that no record has claimed. The claim may only have been lost with the tail of a record that was cut in the minute before, and that may be of the same stage. An empty record explains it too, unless the faults are all listed and none is a kill.

**Test.** `TestAStageThatGaveResultsMustHaveARecordUnlessItsClaimMayBeLost`, which failed without the fix. Both forms of the tester's script pass.

**Cost.** A cluster in which only some stages have `--audit` now fails the audit. Tests that call the checker themselves do not ask for this check yet.
