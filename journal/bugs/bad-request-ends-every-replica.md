# One bad request ended every replica, or failed its bystanders

**Found by** model testers (reports `reproduced`, `engines` and `review`).

**How it showed.**

- A prompt that ends its engine took all of three replicas, and 24 of 24 innocent streams failed. Sent three times at once, it ended 10 of 10.
- A prompt that hangs its engine was retried, hung the other of two replicas, and 8 to 15 of 64 innocent streams failed.
- On stages that had just started, one exception in the sampler ended all three.

**Cause.** A request had four tries, however few replicas there were, and each copy had four of its own. The canary ran a request's first position as the end of a prompt, and so sampled with fields that had never been sampled with.

**Fix.** A suspect waits for a second replica instead of taking a last one that has other work. Copies of a prompt share their strikes and their heir, and new ones wait while one is on trial. The canary keeps its position's real prompt length. The simulator no longer allows a fifth process to a request that overlaps its resume.

**Tests.** `TestABadPromptLeavesTheLastReplicaToOthers`, `TestCopiesOfABadPromptEndFourProcessesInAll`, `TestTheRetryOfAHungPromptLeavesTheLastReplicaToOthers` and `TestTheCanaryDoesNotSampleForARequestThatNeverHas`.

**Cost.** An innocent prompt can wait for a restart, and fail without one: if a kill strikes it, a second kill hits its heir while that computes it, and one busy replica is left.

**What went wrong on the way.**

- At first any prompt with two strikes was held for 20 s. That broke `TestUpToThreeKillsAtEveryToken`, and would have held every prompt whose heir had died together with its holder. So a struck prompt's calls are now announced, and only a death in one of them counts. An idle last replica is not spared.
- Where exits cannot be proven, the heir was started on mere suspicion, before the strike was counted, and the third replica was lost after all.
- A copy that came just after the first death lacked that strike, and got a fifth try.

**What is left.** [Bad tokens](bad-token-ends-replicas.md).
