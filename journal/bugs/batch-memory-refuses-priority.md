# Batch streams got standard chats refused

**Found by** a model tester.

**How it showed.** Beside 400 batch streams with 20 log-probabilities, about a third of the long standard chats got 429 for the gateway's memory.

**Cause.** The pool knew no tier, and the debt of batch work counted against all of its key's requests.

**Fix.** Batch work takes only what leaves half of the pool free, and its debt refuses only its key's batch work. Its resumes keep their reserve.

**Test.** `TestBatchWorkLeavesMemoryForItsKeysOtherRequests` and `TestBatchWorkThatGrowsRefusesOnlyBatchWork`.

**Cost.** Batch work is refused at half the memory, even on an idle gateway. Other work is sure of only the other half.

**What was rejected.** Preemption frees nothing here, since a waiting stream keeps its prompt. A separate pool would raise the limit.
