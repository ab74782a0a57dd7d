# Where the time goes: the fourth table

## The questions

[The third table](where-the-time-goes-3.md) left three causes that only uneven machines show: proxies' moves that do not pay, one starved gateway in a zone's loss, and the tail of leaving a slow stage machine. `bench/fleet/plans/two-cells.sh` asks of each fix whether it holds on separate machines, and what the last streams wait for then.

Two cells seldom have a badly starved host, and a restart depends on the number of names. So `rested.sh` at full size asks what the release costs the last stream of 100,000, and whether a fleet that is killed whole is back within 30 s. On the same machines, `more-load.sh` asks whether 200,000 streams now run with no refusal.

## The runs

Each is **one run**, on guests like those of the third table. At full size (f102f053, seed 143), hosts withheld 3% of the median machine's CPU over the run, 13% or more from one in ten, and at most 36%. In the third table's run that was 5, 19 and 40%, so **these hosts were gentler**. For seconds at a time they still withheld up to 70%. One request in 50 had its tokens checked, and none was wrong. None failed.

## What clients waited

Extra waits in ms: the last stream, and the 1,000th from last. A row lasts until the next event. Bold figures are worse than in the third table.

| Event | The limit | Two cells, 535591c7 | Two cells, e24847e4 | Full size | The third table | ea9b975e |
| --- | --: | --: | --: | --: | --: | --: |
| None | 6 | 766 | 519 | **1,269** / **333** | 821 / 278 | 1,326 / 322 |
| A gateway keeps a fifth of its CPU | 250 | 919 | 730 | 1,454 / **441** | 1,704 / 403 | 3,598 / 1,208 |
| A gateway loses power | 250 | 629 | 504 | **1,657** / 225 | 835 / 254 | 1,674 / 623 |
| It comes back | 50 | 846 | 759 | 618 / 263 | 1,243 / 312 | |
| A stage machine loses power | 250 | 1,538 | 386 | 432 / 149 | 711 / 281 | 1,446 / 503 |
| It comes back | 50 | 903 | 438 | 631 / 158 | 1,212 / 299 | |
| A stage machine keeps a fifth of its CPU | 150 | 2,853 | 920 | 840 / 301 | 865 / 368 | 1,574 / 588 |
| A zone loses power | 400 | 2,635; 2,615 | 1,626; 616 | 1,636 / 1,312 | 2,173 / 1,466 | 21,161 / 6,841 |
| It comes back | 50 | 1,192; 1,199 | 649; 1,064 | 1,048 / 431 | 2,604 / 546 | Over 36,000 |
| Two members freeze for 12 s | 6 | | | **1,523** / 383 | 1,297 / 743 | Over 28,000 |
| Everything is killed, and started 2 s later | About 9,000 | 23,134 | 18,909 | **38,152** / 26,797 | 37,489 / 26,918 | |

The zone misses its goals of 1,000 and 600, and **more streams waited over 1 s: 5,258, against 3,015.** The restart misses its 30 s by more than before: the tokens were at 90% after **33 s**, against 31. **490** streams went over 30 s with no token, against 43, and **3,613** new requests were refused, against 2,775.

The report counts 22 of those refusals, and a first token of 35.9 s, in the members' row. All those requests were sent in the last 0.7 s before the kill, and ended after it. No other event refused any.

In the calm the fleet made 4.3 million steps a second. The typical token waited 11 ms extra, and the slowest 1% of a load machine's worst second 70. First tokens took 142 ms, and 495 for the slowest 1%. While the zone was down, those became 22 and 627, and 191 and 988, at 3.7 million steps a second.

## The phases

When half, 90% and all of the machines had finished.

| Phase, ms after the fault | A stage machine | A zone | A zone in the third table |
| --- | --- | --- | --- |
| A gateway has made its first move | 246 / 301 / 301 | 198 / 238 / 287 | 220 / 293 / 568 |
| It has made its last | 276 / 311 / 311 | 390 / 483 / 736 | 342 / 642 / 1,345 |
| A load machine's last stream has a token | 648 / 664 / 699 | 1,622 / 1,672 / 1,677 | 1,674 / 2,044 / 2,221 |

| Start; seconds | Members serve | Stages have names | Gateways have names | Gateways serve |
| --- | --- | --- | --- | --- |
| Cold, with no load | 0.8 / 1.3 / 1.3 | 3.5 / 3.7 / 4.8 | 5.1 / 5.3 / 5.3 | 6.0 / 6.1 / 6.2 |
| A zone's return | 1.7 | 1.3 / 1.8 / 2.1 | 2.4 / 3.2 / 3.3 | 3.2 / 3.3 / 3.9 |
| Everything, under load | 2.2 / 2.3 / 2.3 | 9.5 / 10.3 / 10.8 | 5.8 / 6.1 / 6.2 | 3.2 / 3.3 / 3.6, as guests |

## What the machines did

Percent of their cores, in the first 2 s. The rest was withheld by hosts, and none waited for a disk.

| Event | Machines | baton | Other work and the network | Idle | Segments a second |
| --- | --- | --: | --: | --: | --: |
| None | Stages | 33 | 15 | 45 | 64,000 |
| | Gateways | 20 | 27 | 47 | 45,000 |
| | Proxies, with their load | 15 | 38 | 40 | 106,000 |
| A zone's loss | Surviving stages | 42 | 18 | 36 | 102,000 |
| | Surviving gateways | 32 | 29 | 36 | 56,000 |
| | Proxies | 15 | 32 | 48 | 78,000 |
| Everything has just started again | Stages | 7 | 3 | 88 | 2,000 |
| | Gateways | 7 | 9 | 80 | 8,000 |

## Why the last were last

[M] is measured, and [I] inferred.

**A zone: more work, in the cells that lost three gateways of seven.** Every resume that waited over 1 s was in one of those four [M].

| Cells that lost | Cells | Resumes for each survivor | The last was accepted, ms | A cell's median wait | Its last | Over 1 s |
| --- | --: | --: | --: | --: | --: | --: |
| Two gateways | 8 | 470 | 498 to 546 | 376 to 525 | 609 to 810 | 0 |
| Three | 4 | 880 | 881 to 1,272 | 821 to 1,237 | 1,248 to 1,636 | 5,172 |
| Three, in the third table's run | 4 | 900 | 902 to 1,491 | 616 to 876 | 997 to 2,173 | 1,579 |

- It was not the noticing. Proxies logged 99% of their cuts within 254 ms, and the last verdict came at 559 [M].
- Nor were the gateways starved: 15 of the 16 lacked at most 8% of their CPU [M].
- Each accepted 600 to 1,500 resumes a second until it had them all [M], which is about [what its lock allows](a-zones-crowd.md). A proxy waits at most 500 ms for a turn, so the later ones stood in the gateway's line [I]. In the worst cell, about half of the tokens came together, just after the last resume was accepted [M].

**Those cells have got slower,** on gentler hosts, and their sound gateways used 41 to 49% of their cores in that second, against 32 to 43 before [M]. The cause was not isolated. Since [zones alternate on the ring](a-zones-last-streams.md), fewer gateways are spared moves, and such gateways used to take the largest crowds quickly [I]. But three with under 15 moves were slow too [M], so a resume may also have got dearer. Four gateways' profiles of the loss show no new cost: they used 16% more CPU in all, and writing tokens to clients, whose code is the same, 28% more [M]. So these machines' cores may simply be slower [I].

**A gateway's power loss: one starved proxy.** Every wait of over 620 ms was on one load machine, whose host withheld half of its CPU. Its proxy cut the streams after 1.1 s of silence, and a resume then took about 30 ms [M]. Its own lateness had probably [lengthened its patience](moves-that-pay.md#the-rules), and made it set knocks aside [I]. On the other machines, nine in ten of the long waits were under 310 ms.

**A slow gateway: two starved peers.** Nine in ten of its streams left between 0.4 and 1.8 s. Of all, 44% went to two gateways whose hosts withheld about 30%, and the worst waited 0.7 s more at one of them [M].

**The calm, the zone's return and the slow stage machine: leaving a starved stage machine.** In each row the worst streams left a machine that lacked 50 to 70% of its CPU, one stage after another, over 0.6 to 0.9 s [M]. The last two began 20 s after their events. Proxies' moves no longer fill the calm: they took 208 streams, against 6,082, and resumes were 16 of the worst 1,000 waits [M].

**The frozen directory.** Its worst began 54 s after the thaw, on a load machine that lacked 45% of its CPU [M].

**Everything killed.** The last stage had its name 0.9 s sooner than before, and the rebuilds began about as much sooner. But they lasted longer: 20 s after the start 9,600 streams still waited, against 8,500, and the median stage machine was 89% busy, against 81 [M]. Why was not found; the seed differs. The tokens then crept from 79% at 24 s to 90%, while stages made standbys, and gateways moved 700 to 1,800 stages a second off slow machines [M]. The very last streams waited for their rebuild on a machine that lacked a fifth of its CPU, and left it only after 34 s [M].

## Twice the load

`more-load.sh`, seed 144, on the same machines and commit. This is from each referee's own table of seconds. No request failed. The third table's figures are in brackets.

| Streams | Million steps a second | The last stream, s | Refused | Streams that proxies took for silence; for lag | Stage machines' idle time |
| --- | --: | --: | --: | --: | --: |
| 100,000 | 4.3 | 0.4 (1.4) | 0 | 0; 110 | 47% |
| 150,000 | 6.0 | 1.0 (3.6) | 0 | 1,598; 5,425 | 34% |
| Rising to 200,000 | 6.3 | 3.3 (7.7) | 0 (1) | 139; 2,188 | 16% |
| 200,000 | 7.5 | 1.5 (17.0) | 0 (97) | 139; 4,205 (44,427; 13,378) | 26% |
| Rising to 250,000 | 7.3 | 1.9 (22.4) | 0 (1,391) | 497; 5,247 | 11% |
| 250,000 | 8.6 | 2.3 (6.6) | 0 (182) | 683; 5,952 | 19% |
| A zone then loses power | 5.8 | 6.6 (11.8) | 5,888 (8,773) | 93,267; 20,388 | |

With those that ended after the last second, the zone's refusals were 8,779 (10,515).

So 250,000 streams ran with no refusal, and within the 5 s until the zone was lost. Part of that is the hosts: one machine in ten lacked 10% of its CPU, against 20, and the earlier 17 s and 97 refusals were all on one starved load machine [M]. But at 200,000 the median load machine's worst wait also fell, from 2.3 to 0.5 s [M].

## What stands in the way

- **A gateway takes about 1,000 resumes a second.** Seven gateways do not divide among three zones, so a third of the cells give each survivor 880. Cells of six or nine would give 600 [I], and the cells that gave 470 met the last stream's goal. That was not built.
- **Starved machines.** Leaving one that holds stages costs up to 1.3 s. A proxy on one needs over a second to be sure of a loss.
- **A restart** spends 12 s before the first rebuild, 9 s computing at nearly all cores, and 12 s more while it protects the streams again.
