# Bystanders of a hung call wait, and long ones failed

**Found by** model testers, and a model developer's sweep of replicas, call costs and lengths.

**How it showed.** Streams in a call that hung waited 23 s. Long ones then failed as `stalled`, with healthy peers and no second fault.

**Cause.** Their rebuild began only when the holder exited, with 6 s left. And they often had the same heir as the bad request, which hung that one too, so they needed a second rebuild.

**Fix.** Heirs rebuild during the wait, since a rebuild runs no step. Generations in one call get different heirs while there are enough. A prompt lets the streams go first.

**Tests.** `TestALongStreamOutlivesAHungCall`, `TestBystandersOfAHungTokenGoToOtherHeirs` and `TestBystandersOfAHungPromptGoBeforeIt`.

**Cost.** A call that is only slow causes rebuilds that are thrown away.

**What went wrong on the way.** An heir that was ready took over while a resume's state was still looked for, and a step ran twice. Such a stage now gets none.

**What is left, and why.**

- *The wait.* For 20 s a hung call looks like a compilation. A stage that gave up within 5 s would end healthy engines, and their steps would run twice, which is worse than any wait. Sparing only new engines does not help, since engines also compile for each new shape. The step cannot start elsewhere while the call may return.
- *A shorter wait was tried.* An exit after 4 s clears both known tests. But engines that compile then exit and requests are refused (`TestEnginesThatAllCompileServeWithoutAnExit`), and steps run twice (`TestAHaltingStageWaitsForALongCall`).
- *A slow call after a hung one* (`TestKnownAHungCallAndASlowOneFailAStream`). 23 s and 8 s are more than the 30 s in which a generation must advance or fail. Until the second call returns, it looks like a request that hangs every engine, which is promised its error by then. One of the three figures would have to give.
- *More streams in the call than there are heirs.* Some must share one with a bad token. [A later fix](hung-call-leaves-no-time.md) saves more of them.
