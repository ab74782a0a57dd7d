# Exposure was counted too low

**Found by** a model developer, with the simulator's runs of long histories.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A drain dropped a standby that 9 s hung on | A later stage only had calls of one or two positions, and took most of their cost for fixed: six times too little | Until calls of two sizes have shown otherwise, all of it counts | `TestALaterStageKnowsWhatARebuildWouldCost` |
| A turn on a newcomer started with no standby | An engine that had never run reported no cost | It goes by a peer's | `TestAnEngineThatHasNeverRunStartsNoStreamExposed` |
| Six replicas on two machines were allowed five times too much | Peers on the same machine counted as survivors | They share the limit | `TestHoldersOnOneMachineShareTheLimitOnExposure` |

The second test also showed a save that stayed at the lowest rate, because a few old late round trips were never outvoted. They now lapse after a second.

**Cost.** A fleet on few machines refuses sooner when its copies are behind.
