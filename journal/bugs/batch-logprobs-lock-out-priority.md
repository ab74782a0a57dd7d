# Batch work with log-probabilities got priority requests refused

**Found by** a model tester of the core, on real processes.

**How it showed.** 42 batch requests for `logprobs` filled two replicas. Ten priority requests of the same kind then all got 429.

**Cause.** A stage reported one sum of fields and notes, and admission held it against every tier. The limit on fields that a loss would send again did the same.

**Fix.** Both count batch work apart, and hold it only against batch work. A preemption frees its notes. After a loss its heirs are bound last, so its fields delay no others of that gateway.

**Tests.** `TestTheNotesOfBatchWorkMakeWayForHigherTiers` and `TestTheFieldsOfBatchWorkMakeWayForHigherTiers`, which failed without the fix.

**Cost.** None for the higher tiers. Batch work can wait up to twice as long for its fields after a loss.
