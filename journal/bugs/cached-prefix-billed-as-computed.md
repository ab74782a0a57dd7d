# Positions that nobody had computed were billed as computed

**Found by** a model tester, in two shapes.

**How it showed.** A request whose prompt was cached was cut before its first token, and resumed. Its reply had 19,968 cached tokens, and its bill none. And after stage 0 had restarted, a client that left 0.3 s into a prefill paid for 19,968 tokens, of which about 2,000 were computed.

**Cause.** What the last stage had delivered was taken to have passed every stage. But a stage delivers its stored positions at once, while an earlier one has yet to answer, or to compute them.

**Fix.** While a stage trails the delivered positions, only what it has itself reported counts.

**Test.** `TestPositionsThatTheLastStageFoundStoredAreNotComputedUntilAllHaveThem` failed for both shapes without the fix. The tester's two scripts pass.

**Cost.** A trailing stage reports now and then, so its last stretch is not billed: 1,720 of 2,496 positions were in the tester's script.

**Not chosen.** Waiting for every stage's answer mends only the first shape.
