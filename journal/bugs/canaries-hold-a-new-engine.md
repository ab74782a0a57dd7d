# One error held a new, slow engine for 32 calls

**Found by** a model tester, with real processes.

**How it showed.** Two replicas with calls of 1.1 s each gave an error to their first request. A good request then failed as `stalled`.

**Cause.** The number of canaries after an error came from the cost of a call. That is 0 until one has worked, so such an engine got the most.

**Fix.** Canaries stop by the time that they have taken, and need no estimate.

**Test.** `TestCanariesDoNotHoldASlowEngineUp`.
