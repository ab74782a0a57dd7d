# The figure to scale on stayed low while requests were refused for memory

**Found by** a model tester.

**How it showed.** With no disk and `max_tokens` 4096 it settled at 1.06, while 352 of 500 requests got 429. With requests of just over half a stage it settled at 3.2, while 6 of 25 did.

**Cause.** It counted the typical final length, as if that could be divided among holders.

**Fix.** It takes the size of a generation from what admission counts for those that run, with the standbys that have no disk, and asks how many whole ones fit a holder. Both loads now settle at six replicas, with no refusal.

**Test.** `TestReplicasNeededCountMemoryAsAdmissionDoes` has the large requests. The load with no disk ran only on real processes. The test's first form read the figure after 8 s, before the demand's mean had settled.

**Cost.** More replicas for such loads.
