# A late word from a middle stage bills a cached prefix (open)

**Found by** a model tester, who was checking [a related fix](cached-prefix-billed-as-computed.md). The bug is older than that.

**How it shows.** A prefix of 19,968 tokens is cached at every stage, and the request pays for all 20,003. With no fault, a fuzzer of hang-ups and retries on a busy machine hit it in 2 of 252 requests with one replica, and up to 20 of 725 with two.

**Cause.** The cached tokens are the least that any stage has found. A stage that finds nothing says nothing, so one whose answer comes after the last stage's first output counts as 0.

**Test.** `TestKnownAMiddleStagesLateAnswerMakesAStoredPrefixComputed`.

**Not tried.** Every stage could answer, and the minimum leave out those that have yet to. Leaving out silent stages with no such answer would call a prefix cached that a restarted stage has computed.
