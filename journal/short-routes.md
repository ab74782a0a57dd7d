# Short routes

**The problem.** With three zones 80 ms apart, a model tester sent twelve requests to one gateway of an idle fleet. Five took 7.1 s in place of 2.1, since placement evened out the load and knew nothing of distance.

**The rule.** A place that makes a token take twice as long counts as twice the usual load. That is one term in a holder's load, so new routes, borrowed stages, cached prefixes and moves all follow it. Standbys are ranked by their risk first, and so still go to another zone.

The distance is the quickest round trip that the gateway has had with any holder of a zone, or of a machine if it names no zone. A recent round trip would take a busy process for a far one, just when a fleet starts under load. The price is that a path which gets longer is noticed only on new links. Differences of under a tenth of a token's time are ignored, so zones a millisecond apart change nothing.

Distance does not make a running stream leave its home. It may be far because the near stages were full, and a move asks only about memory.

In the simulator, with one replica in each zone and the gateway in the first:

| Streams | Before | Now |
| --: | --- | --- |
| 12 | 5, 4, 3 | 12, 0, 0 |
| 200 | 72, 64, 64 | 196, 0, 4 |
| 300 | 108, 96, 96 | 249, 25, 26 |

So if all gateways are in one zone, its loss hits most streams. The test first ran with replicas made by name, which mixed the zones in each, as no real gateway does. It gave 102, 49 and 49 of 200, and later put one of the twelve far away.

**Not done.** Round trips between stages are not measured. A replica is already kept within a zone, so they matter only for a borrowed stage, or where far machines name no zones.
