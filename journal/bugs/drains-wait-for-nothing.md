# Draining stages waited for generations that did not need them

**Found by** a model tester, as two leads from the fix that lets a draining node outlive its lease.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| With the only gateway frozen, a stage that had peers took 37 s to drain, where the last release took 7 s | It waited 30 s for the gateway, as a stage with no peer must. Only gateways told it of peers | None: see below | `TestAStageOutlastsTheDrainOfItsPeerForAFrozenGateway` demands the wait |
| With the directory dead, busy stages left 62 s after SIGTERM, where the last release's left after 33 s. If their gateway kept running, neither release's had left after 84 s | A gateway with no lease cannot say that its generations have failed. When it left, the stage waited 30 s more for them | A stage leaves once it has drained for 30 s with no lease, not counting a pause | `TestADrainInAnOutageEndsWhenItsGenerationsHaveFailed` |

**Undone.** For the first, the stage asked the directory for a peer, and left if it had one. Another model tester then drained that peer too. It knew of no generation and left at once, so the stream failed when its gateway woke. A lost stream is worse than a drain of 37 s, so the wait is back.

**Wrong guess.** Counting the 30 s from the end of the lease looked simpler. But a stage that wakes from a long pause would then leave before it had tried for its name, while a long prompt may still be on its way to it.

**The test could fail by chance.** It waited for the peer's drain to end. A peer that has the stream's standby rightly waits for the frozen gateway too, and by then both had left. With `--standby always` it failed in that way. It now gives the peer 5 s to leave, and goes on either way.
