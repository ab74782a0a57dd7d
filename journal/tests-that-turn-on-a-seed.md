# Four scripted tests that turn on their seeds

The simulator draws its chances in the order of its events, so a message that gets longer changes every later draw. That showed four tests whose limits hold on most seeds, and not on all.

## A longer permit

280ffd61 added four bytes to each permit, and nothing else that these three tests reach. At fa4b01a2 they fail:

| Test | Before | At fa4b01a2 | Its limit |
| --- | --: | --: | --: |
| `TestStreamsLeaveASlowOrLossyZone/lost_packets`, ms | About 300 | 1,403 | 1,000 |
| `TestThrottlingEveryMachineMovesLittleWork`, handovers | 0 | 79 | 35 |
| `TestAMachineThatHasLatelyPausedGetsTimeForALongerPause`, evictions | 0 | 2 | 0 |

f6c93ceb sends the bytes only while a gateway borrows. That spares every heartbeat four bytes, and gives the tests their old draws, on which they pass. **It mends none of the three weaknesses,** which were not traced. They are in the known issues, and fa4b01a2 shows them.

## A gateway that hardly runs

`TestABusyGatewayFindsALossAFewLooksLater` lets a gateway run for 3 ms between stops of 200. It must give a lost zone up within 775 ms. Since each gateway's streams are spread over all zones (840268b8), seed 2 takes 1.5 s.

| Of 50 seeds, those that took | 251 ms | 455 | 659 | Over 1,000 |
| --- | --: | --: | --: | --: |
| 298d1883 | 14 | 32 | 2 | 2 |
| f102f053 | 13 | 21 | 12 | 4 |

So the miss is older than that change, though it may be likelier now, and a third look is needed more often.

In seed 2 the zone's second machine becomes a suspect only at the first look. The second look proves that the gateway is in touch, and asks witnesses. Their answer is not there at the third. The fourth look never happens, probably because the first machine's moves use up the 3 ms. By the fifth the miss is too old, and the inquiry starts again.

| Option | Why not |
| --- | --- |
| Ask witnesses before the gateway has proved that it is in touch | It saves a look. But witnesses may share the gateway's cut, so the order guards against a repeated step |
| Date the inquiry from when the heartbeat was due | By the trace, the proof of touch would still have been 30 ms too old |
| Take the spreading back | It ended the worst gateway of [the third table](where-the-time-goes-3.md) |

The limit and the seeds are as they were. That one case is now the known issue `stalling-gateway-judges-late`, and the other 17 are plain checks.
