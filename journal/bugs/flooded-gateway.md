# A gateway that was short of bytes or flooded lost streams, and left requests unanswered

**Found by** a model developer, and listed again by a model tester (`known`).

**How it showed.** `gateway-cable` with 16 Mbit/s and no limit on packets carries about 400 streams. The gateway accepted about 1,400, 81 fell silent for 2.5 s, and one had no first token for 45 s. With one core and 3,500 requests a second, a refusal took 1.6 s at the median and up to 3.8 s.

**Causes and fixes.**

| Cause | Fix |
| --- | --- |
| Fewer writes carry the same bytes, so the cable went on losing them | Once writes are as few as they may be, their tokens are rationed. New requests are refused meanwhile, since generations that have ended no longer show the load |
| The refused requests of 1,450 clients that asked again each second filled the cable the other way | While the network is full, a refusal takes 0.5 s |
| TCP doubles its wait after each loss, so three in a row look like a dead gateway | Clients' sockets use linear timeouts |
| A queue counts only once it has stood for 0.5 to 1 s. A burst brought 3,470 streams in that time | At any sign of a queue, generations may grow by a quarter. Further requests wait up to 0.8 s for the verdict |
| A link's quickest round trip came to include a queue that stood for 10 s | It may become longer only while the gateway has at most 200 generations |
| Turns kept the wait for the CPU short by moving it into their own line, which nothing watched | A wait of 0.4 s in that line counts as one for the CPU. An unparsed refusal takes an eighth of a turn |

**Test.** `TestANetworkThatIsShortOfBytesGetsOnlyWhatItCarries`, `TestRationedStreamsAreWholeAndOnlyResumesJoinThem`, `TestABurstStopsAtTheFirstSignOfAQueue`, `TestAQueueThatStandsKeepsAGatewayRefusing` and `TestALineOfRequestsIsNoticedAndItsRefusalsGoFaster`. The linear timeouts have no test, and were not measured alone.

On real processes, one run each on five cores of a busy machine, no stream was lost with that cable, also when 4,000 clients came within 0.5 s. The flood's refusals took 53 ms at the median and up to 1.7 s.

**Cost.** After a network has lost over a tenth of its packets for some seconds, streams take tens of seconds to catch up (since cut: [ration-never-ends](ration-never-ends.md)). If a gateway's round trips become over 100 ms longer for good, it refuses new requests until it has 200 generations. A burst that meets a hiccup waits, or is partly refused. Clients that ignore `Retry-After` can still fill a cable with requests. At 10,000 requests a second, one core answered about 6,500, and the rest still waited in line.

**What did not work.**

- The forgotten baseline was the suspect, and is real, but played no part in the runs: the writers' wait had kept the gateway refusing.
- A ration that grew ever faster, as the rate of writes does, lost 585 streams. Tokens always wait for a ration, so it overshoots by its growth times the 2 s that losses take to show. The loss then hit heartbeats, and stages lost their work. It now grows slowly, and also falls when round trips to the stages queue.
- Giving each write as many tokens as a lap of 750 ms allows kept tokens back after the crowd had gone. With that and no pause before refusals, one run of two lost 55 streams.
- Letting a stream wait 3 s for a token, with comments in between, did not help a gateway that had accepted nine times too many. Accepting fewer did.
- Pausing generations was not tried. They would have to be excused from every deadline on progress.
