# Where the time goes at full size: the second table

## The question

[The first table](where-the-time-goes-ea9b975e.md) led to shorter verdicts, resumes that wait only for their own stages, a shared deal of cells, batched claims, and proxies that leave a slow gateway. One host can run 384 stages of that, on shared cores and with no real round trips. It cannot show 33,000 resumes at once, 84 gateways that start together, or hosts that withhold CPU from some machines only.

So, with 2,000 stages and 100,000 streams behind proxies: what do a slow gateway, a zone's loss and return, the directory's loss and a machine's loss now cost the worst stream? How long does a cold start take, and does the fleet come back when everything is killed under load? The plan is `bench/fleet/plans/rested.sh`, on the machines of the first table.

## The run

Commit a66b53b0, `LAYOUT=spread`, seed 75. It is **one run**, on guests whose network is a tunnel that uses their cores, with round trips of about 2 ms. Their processors differ by up to twice. Their hosts withheld a median 1% of a machine's CPU, about 13% from one in ten, and up to 66%, which is less than in the first table. The plan differs too: there, each fault came before the last had settled. One request in 50 had its tokens checked, and none was wrong.

## What clients waited

Extra waits, in ms, of each stream's worst token. A row lasts until the next event. Setting aside load machines' own stalls changes none of these figures. The limits are those of the first table.

| Event | The limit | The last stream | At ea9b975e | The 1,000th from last | At ea9b975e | Streams over 1 s | Refused | Failed |
| --- | --: | --: | --: | --: | --: | --: | --: | --: |
| None | 6 | 1,267 | 1,326 | 358 | 322 | 56 | 0 | 0 |
| A gateway keeps a fifth of its CPU | 250 | 1,341 | 3,598 | 479 | 1,208 | 82 | 0 | 0 |
| A gateway loses power | 250 | 490 | 1,674 | 277 | 623 | 0 | 0 | 0 |
| A stage machine loses power | 250 | 408 | 1,446 | 159 | 503 | 0 | 0 | 0 |
| It comes back | 50 | 1,007 | | 247 | | 1 | 0 | 0 |
| A stage machine keeps a fifth of its CPU | 150 | **3,752** | 1,574 | **1,432** | 588 | 1,438 | 0 | 0 |
| **A zone loses power** | 400 | **5,017** | 21,161 | 1,947 | 6,841 | 15,097 | 0 | 0 |
| It comes back, 15 s later | 50 | 2,625 | Over 36,000 | 1,059 | 4,324 | 1,127 | 0 | 0 |
| Two members freeze for 12 s | 6 | 483 | Over 28,000 | 212 | Over 24,000 | 0 | 0 | 0 |
| Everything is killed, and started 2 s later | About 9,000 | **90,086** | Not run | 79,666 | | 99,533 | 73,226 | **92,319** |

The last row's limit is the 2 s and a cold start. The fleet made next to no token in the 46 s that the load still lasted, and most requests had no end for longer than the referee allows. **A slow stage machine is worse than at the release,** and one stream of the zone's loss missed the 5 s.

In the calm the fleet made 4.3 million steps a second. The typical token waited 11 ms extra, and the slowest 1% of a load machine's worst second 65. First tokens took 139 ms, and 601 for the slowest 1%. While the zone was down, those became 22 and 1,274, and 251 and 1,915, at 3.6 million steps a second.

## The phases

When half, 90% and all of the machines had finished, in ms after the fault.

| Phase | A stage machine | A zone | A zone at ea9b975e |
| --- | --- | --- | --- |
| A gateway has made its first move | 225 / 332 / 332 | 295 / 635 / 2,752 | 229 / 2,169 / 2,557 |
| It has made its last, within 4 s | 246 / 346 / 346 | 543 / 1,024 / 3,213 | 2,698 / 2,939 / 3,929 |
| Its last resume has arrived, within 4 s | | 3,159 / 3,558 / 3,976 | 839 / 952 / 1,058 |
| Its last stream has a token | | 3,292 / 3,693 / 5,061 | 9,040 / 12,915 / 21,244 |
| A load machine's last stream has one | 422 / 671 / 683 | 4,849 / 5,061 / 5,064 | 12,075 / 13,227 / 21,228 |

Proxies now also move streams off gateways that lag, all the time, so the two rows on resumes no longer time the fault alone.

| Start; seconds | Members serve | Stages have names | Gateways have names | Gateways serve |
| --- | --- | --- | --- | --- |
| Cold, with no load | 0.8 / 1.4 / 1.4 | 3.9 / 5.2 / 5.5 | 4.9 / 5.5 / 5.7 | 6.1 / 6.5 / **6.7** (78 at ea9b975e) |
| A zone's return | 1.5 | 1.3 / 2.4 / 2.8 | 2.3 / 2.7 / 2.8 | 3.4 / 3.7 / 3.9 |
| Everything, under load | 2.0 | 14 / 20 / 28 | **70 / 71 / 74** | 3.3 / 3.4 / 3.6, as guests |

| The zone's verdicts waited last for | Verdicts | The stage had been silent for, ms: half / 90% / all |
| --- | --: | --- |
| A poll | 980 | 236 / 421 / 765 |
| Witnesses | 446 | 337 / 578 / 1,657 |
| Other late machines | 32 | 762 / 947 / 956 |
| Its permit | 6 | 252 / 253 / 253 |

## What the machines did

Percent of their cores, in the first 2 s. The rest was withheld by hosts.

| Event | Machines | baton | Other work and the network | Waiting for a disk | Idle | Segments a second |
| --- | --- | --: | --: | --: | --: | --: |
| None | Stages | 31 | 14 | 0 | 51 | 60,000 |
| | Gateways | 19 | 28 | 0 | 48 | 46,000 |
| | Proxies, with their load | 14 | 39 | 0 | 39 | 107,000 |
| A zone's loss | Surviving stages | 39 | 17 | 0 | 42 | 99,000 |
| | Surviving gateways | 33 | 28 | 0 | 35 | 53,000 |
| | Proxies | 15 | 30 | 0 | 52 | 73,000 |
| Everything has just started again | Stages | 7 | 3 | 0 | 89 | 2,000 |
| | Gateways | 16 | 32 | 0 | 49 | 39,000 |
| | Proxies | 31 | 20 | 0 | 45 | 116,000 |
| | Members | 35 | 22 | 0 | 35 | 31,000 |

## Why the last were last
