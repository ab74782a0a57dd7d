# Draining stages waited for generations that did not need them

**Found by** a model tester, as two leads from the fix that lets a draining node outlive its lease.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| With the only gateway frozen, a stage that had peers took 37 s to drain, where the last release took 7 s | It waited 30 s for the gateway, as a stage with no peer must. Only gateways told it of peers | While it waits for a frozen gateway, it asks the directory every 5 s for a peer that is not draining | `TestAFrozenGatewayHoldsUpOnlyTheDrainOfAStageWithNoPeer` |
| With the directory dead, busy stages left 62 s after SIGTERM, where the last release's left after 33 s. If their gateway kept running, neither release's had left after 84 s | A gateway with no lease cannot say that its generations have failed. When it left, the stage waited 30 s more for them | A stage leaves once it has drained for 30 s with no lease, not counting a pause | `TestADrainInAnOutageEndsWhenItsGenerationsHaveFailed` |

**Cost.** The directory does not know whether a listed peer works. If the only one is broken, a frozen gateway's generations fail when it wakes.

**Wrong guess.** Counting the 30 s from the end of the lease looked simpler. But a stage that wakes from a long pause would then leave before it had tried for its name, while a long prompt may still be on its way to it.
