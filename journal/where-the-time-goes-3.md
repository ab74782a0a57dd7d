# Where the time goes: the third table

## The questions

[The second table](where-the-time-goes-2.md) left four causes: what a resume costs its gateway, streams that leave a slow stage late, proxies that move streams in the calm, and a restart of everything. One host has no uneven machines, no real round trips and no gateway with four cores of its own, and it showed none of the four.

The first three are decided within a cell. So `bench/fleet/plans/two-cells.sh`, a sixth of the target, asks: with each fix, what do a zone, a slow machine and the calm cost, and what do the last streams wait for then? A restart depends on the number of names, so only `rested.sh` at full size can answer whether the fleet comes back. It also gives the last stream of 100,000. On the same machines, `more-load.sh` then asks whether 200,000 streams run with no refusal, and what gives first.

## The runs

All had `LAYOUT=spread`, guests whose network is a tunnel that uses their cores, and round trips of about 2 ms. Each is **one run**. At full size (32408731, seed 77), hosts withheld a median 2 to 3% of a machine's CPU, about 20% from one in ten, and up to 67%. That is more than in the second table. One request in 50 had its tokens checked, and none was wrong.

## What clients waited

Extra waits in ms: the last stream, and the 1,000th from last. A row lasts until the next event, so each also holds whatever the hosts did meanwhile. Setting aside load machines' own stalls changes none of these figures. The limits are those of [the first table](where-the-time-goes-ea9b975e.md).

| Event | The limit | Two cells, 9eca64c4 | Two cells, 4a73ffb1 | **Full size** | The second table | ea9b975e |
| --- | --: | --: | --: | --: | --: | --: |
| None | 6 | 108 | 138 | 821 / 278 | 1,267 / 358 | 1,326 / 322 |
| A gateway keeps a fifth of its CPU | 250 | 520 | 164 | 1,704 / 403 | 1,341 / 479 | 3,598 / 1,208 |
| A gateway loses power | 250 | 298 | 289 | 835 / 254 | 490 / 277 | 1,674 / 623 |
| It comes back | 50 | 123 | Under 100 | 1,243 / 312 | | |
| A stage machine loses power | 250 | 464 | 461 | 711 / 281 | 408 / 159 | 1,446 / 503 |
| It comes back | 50 | 163 | 191 | 1,212 / 299 | 1,007 / 247 | |
| A stage machine keeps a fifth of its CPU | 150 | 450 | 689 | 865 / 368 | 3,752 / 1,432 | 1,574 / 588 |
| **A zone loses power** | 400 | 2,092; 932 | 857; 614 | **2,173 / 1,466** | 5,017 / 1,947 | 21,161 / 6,841 |
| It comes back | 50 | 2,200; 375 | 2,196; 630† | 2,604 / 546 | 2,625 / 1,059 | Over 36,000 |
| Two members freeze for 12 s | 6 | | | 1,297 / 743 | 483 / 212 | Over 28,000 |
| Everything is killed, and started 2 s later | About 9,000 | 20,705 | 17,774 | 37,489 / 26,918 | 90,086 | |

† Without three streams that were waiting when everything was killed.

No request failed. None was refused until everything was killed, and then 2,775 new ones were. In the second table that event failed 92,319. The fleet had 90% of its tokens again 31 s after the restart. 43 streams went over 30 s with no token, and then finished.

In the calm the fleet made 4.3 million steps a second. The typical token waited 10 ms extra, and the slowest 1% of a load machine's worst second 68. First tokens took 138 ms, and 672 for the slowest 1%. While the zone was down, those became 19 and 704, and 197 and 1,320, at 3.7 million steps a second.

## The phases

When half, 90% and all of the machines had finished.

| Phase, ms after the fault | A stage machine | A zone | A zone in the second table |
| --- | --- | --- | --- |
| A gateway has made its first move | 200 / 200 / 200 | 220 / 293 / 568 | 295 / 635 / 2,752 |
| It has made its last | 236 / 236 / 236 | 342 / 642 / 1,345 | 543 / 1,024 / 3,213 |
| A load machine's last stream has a token | 631 / 841 / 1,082 | 1,674 / 2,044 / 2,221 | 4,849 / 5,061 / 5,064 |

| Start; seconds | Members serve | Stages have names | Gateways have names | Gateways serve |
| --- | --- | --- | --- | --- |
| Cold, with no load | 0.7 / 1.2 / 1.2 | 3.3 / 4.2 / 4.7 | 4.8 / 5.0 / 5.0 | 5.8 / 5.9 / **6.1** |
| A zone's return | 2.0 | 0.7 / 1.1 / 1.1 | 3.4 / 3.9 / 4.5 | 3.6 / 4.3 / 4.7 |
| Everything, under load | 2.0 / 3.2 / 3.2 | 9.8 / 11.4 / 11.7 | 6.3 / 6.6 / 6.8 | 3.2 / 3.3 / 3.7, as guests |

| The zone's verdicts waited last for | Verdicts | The stage had been silent for, ms: half / 90% / all |
| --- | --: | --- |
| Witnesses | 732 | 202 / 317 / 1,329 |
| A poll | 668 | 185 / 218 / 296 |
| The end of a pause, or a permit | 41 | Up to 204 |
| Other late machines | 2 | 546 |

## What the machines did

Percent of their cores, in the first 2 s. The rest was withheld by hosts.

| Event | Machines | baton | Other work and the network | Waiting for a disk | Idle | Segments a second |
| --- | --- | --: | --: | --: | --: | --: |
| None | Stages | 29 | 14 | 0 | 50 | 67,000 |
| | Gateways | 19 | 26 | 0 | 48 | 48,000 |
| | Proxies, with their load | 14 | 36 | 0 | 41 | 110,000 |
| A zone's loss | Surviving stages | 39 | 17 | 0 | 35 | 100,000 |
| | Surviving gateways | 28 | 27 | 0 | 39 | 62,000 |
| | Proxies | 15 | 29 | 0 | 46 | 84,000 |
| Everything has just started again | Stages | 7 | 3 | 0 | 89 | 2,000 |
| | Gateways | 6 | 9 | 0 | 81 | 8,000 |

## Why the last were last

[M] is measured, and [I] inferred.

**A zone: two slower machines.** Of the worst 1,000 waits, 971 were on one gateway, whose host withheld 35% of its CPU [M]. Its first verdicts were on time, and the 1.3 s in the table is a later one. Its streams all had a token at about 1,570 ms, whenever they had moved [M], so it probably [held their input back](a-zones-crowd.md) [I]. ([It did not.](a-zones-last-streams.md)) The very last were resumes at another, which lacked 46% and had 400 in its line [M]. Nine gateways in ten had made their last move by 642 ms. Of 100,000 streams, 3,015 waited over 1 s, where 15,097 did before.

**The calm, and the single machines: proxies that move streams.** Four fifths of the calm's worst 1,000 were resumes [M]. Proxies took 3,625 streams from eight gateways for lag, and 2,457 from six for silence, in 15 s [M]. The very worst went to and fro between two gateways whose hosts withheld 32 and 39% [M], most likely because they share a cell, and a resume stays in its cell [I]. The same moves fill every row. The 1,704 ms beside the slow gateway began 18.6 s after that event, at those two [M]. The streams that the lost stage machine itself hit waited at most 398 ms [M]. The two-cell runs, with fewer such hosts, cut nothing in the calm.

**The zone's return, and the frozen directory: leaving a slow machine.** The worst began 7 s after the return, on the stages of a machine that was called slow, and took 2.6 s though their first moves came within 0.1 s [M]. That is not traced. The directory's worst began 48 s after it had thawed, and so is the calm's [M].

**Everything killed.** Stages had names 11.7 s after the restart, against 4.7 from cold, and the typical one of the worst resumes was accepted 15.5 s after the kill [M]. It then waited 13 s more behind other streams' rebuilds [M]: 100,000 prompts and replies have to be computed again.

## Twice the load

`more-load.sh`, on the same machines and commit. The lists of single waits were too large to gather, so this is from each referee's own table of seconds. No request failed.

| Streams | Million steps a second | The last stream, s | Refused | Streams that proxies took for silence; for lag | Stage machines' idle time |
| --- | --: | --: | --: | --: | --: |
| 100,000 | 4.2 | 1.4 | 0 | 1,225; 752 | |
| 150,000 | 6.0 | 3.6 | 0 | 5,926; 2,792 | |
| Rising to 200,000 | 6.1 | 7.7 | 1 | 20,264; 10,726 | |
| 200,000 | 7.1 | **17.0** | **97** | 44,427; 13,378 | 26% |
| Rising to 250,000 | 7.1 | 22.4 | 1,391 | 19,534; 14,291 | |
| 250,000 | 8.3 | 6.6 | 182 | 10,272; 14,985 | 22% |
| A zone then loses power | 6.0 | 11.8 | 8,773 | 104,986; 13,522 | |

The release stopped at 178,000 streams, on a limit. Now they are all taken, but the 5 s promise breaks with no fault. At 200,000, proxies took every one of the 84 gateways for silent at some time [M]. Their own machines then handled 156,000 segments a second, and one in ten lacked a quarter of its CPU [M], so they probably mistook their own lateness for the gateways' [I].

## What stands in the way

- **Moves that do not pay.** A proxy's move costs a stream 300 to 500 ms on these machines, and it can go only to the few gateways of its cell.
- **One starved gateway in a zone's loss.** With most of its streams in the lost zone, it seems to doubt its own connection for a second.
- **The tail of leaving a slow stage machine:** 2.6 s, where the typical move takes 0.4 to 0.8.
