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

[M] is measured in this run, and [I] inferred.

**A zone.** Proxies left the 28 lost gateways after 110 to 270 ms [M]. The last were last because a gateway accepts only about 1,000 resumes a second, at 55% of its four cores [M]. Most survivors got about 500, and had accepted the last within 0.5 to 0.9 s. Fourteen got 860 to 1,791, and one of those, which took 1.8 s, had 534 of the worst 1,000 waits [M]. Resumes stay in their cell. A cell loses two or three of its seven gateways, and proxies passed over survivors whose hosts withheld 39 to 63% of their CPU (three got 9, 141 and 193) [M], so two or three gateways took a whole cell's crowd [I]. That gateway's worst streams then waited 3.9 s more for stages on a machine that it called slow, and left only 4.6 s after the loss [M]. The resumes that arrived at 3.2 s are no part of the first crowd: proxies then emptied one more gateway for its lag [M]. Verdicts came later than in a single machine's loss: the first move after a median 0.4 s against 0.23, and up to 3.0 s [M]. The crowd arrives before them, and a busy gateway counts only part of a silence, and hears its witnesses late [I].

**A slow stage machine (worse than the release).** A gateway's lag included the wait on its links, and its work is on few machines. So a slow stage machine made its gateways look slow [I], and proxies took 15,720 streams from nine of them [M]. Those resumed onto the same slow stages, and waited up to 3.4 s there before they moved: 690 of the worst 1,000 [M]. Since this run, a gateway's lag counts its links only as far as its own wait for the CPU explains them. That has not run at full size.

**The calm.** Proxies took 7,481 streams from seven gateways for lag, and 437 for silence [M]. The lag was 25 to 29 ms at the median cut, just over the limit [M]. One of the seven, which lost streams throughout the run, was on a host that withheld half of its CPU. Others lost 1,100 to 1,700 streams within seconds, and did not lag again [M]. At this size, 32 moves at a time for each of 40 proxies is a gateway's whole load at once. Resumed streams were 412 of the worst 1,000, with a median wait of 0.4 to 0.9 s, which is far more than the lag that they left [M]. No stage was given up for silence in the calm, beside a slow machine or at a return, until everything was killed [M].

**A slow gateway.** It lost its streams from 0.5 s on, for lag and for silence. Two other gateways began to lose theirs 0.6 s later [M], most likely for the lag that its crowd had brought them [I].

**The zone's return.** 658 of the worst 1,000 were on stages that were slow, and took up to 2.7 s to leave them; the worst began 20 s after the return. Proxies took 33,562 streams for lag from 20 gateways [M]. Why those stages were slow was not traced.

**A gateway's power (490 ms)** is 200 ms to notice, up to 100 to be accepted and up to 250 for the first token. **A stage machine's (408)** waited 190 to 316 ms for its verdicts, the longest for the end of a pause [M].

**What stands in the way of the zone's goal:** the 1 ms that a resume holds its gateway; loading a standby only after the search; a limit for lag that is far below what a move costs; and the time that streams take to leave a slow stage.

**Everything killed, and started again.** They waited for others, and nothing was short of model CPU. All juries died with their holders, so all 2,084 names were reserved, 6.5 s after the restart (logs). Each waiting process then wrote to the directory as often as every 400 ms, unbatched, through a gate of four places: up to 5,000 writes a second by arithmetic, not counted. Nodes complained of the directory for 70 s, while two members used about a third of their cores for baton. Stages got guests' names after 14 to 28 s. Gateways' places in line ran out again and again, and most had names only after 70 s. Meanwhile they served as guests from saved views in which every stage was dead, and borrowed one more cell a second: three that were sampled had over 2,000 links within 13 s (one jumped from 690 to 2,067 in a second, probably a resume from a guest, which cannot publish its cell). Each refused 2,000 to 4,000 resumes a second, but only after parsing and hashing them: accepting requests was 47 to 61% of four gateways' profiles, with hashing for cursors 14 to 18% and requests polling the lock up to 22%. Pulses fell silent, and proxies cut and resent 3.7 million times, until streams' 30 s of patience ended.

Since that run, a process that waits for a reserved name only reads, and a gateway borrows no further while over 320 of its holders have never answered. Neither has been tried at full size. What still stands in the way: proxies resend resumes to gateways that cannot serve, and those refuse them late.
