# Figures of earlier commits

These stood in the manual until they were out of date. Waits are the worst extra wait of any stream, and misses are bold. "The release" is the one before the commit that a section names.

## Losing a zone

`zone-loss` runs 1,250 streams on 72 stages. Its 18 one-core machines, in three zones, are network namespaces on a 32-core AMD EPYC guest. These are three runs of 0cd92f3, with seeds 73101 to 73103 and `-check-every 10`. No request failed or was refused.

| One zone | Goal, ms | Worst extra wait, ms | First token, p99, ms (goal 2,000) |
| --- | --: | --: | --: |
| Loses power | 450 | 408; 350; **549** | 1,845; 1,595; 1,295 |
| Is cut off | 450 | 383; 380; 372 | 876; 955; 850 |
| Is short of CPU | 450 | **663**; **499**; 399 | **4,144**; 1,897; **2,255** |
| Drains | 200 | **223**; 75; 77 | 1,004; 732; 1,108 |
| Is killed | 300 | **465; 449; 438** | 986; 1,687; 1,486 |

One later run, with [quicker catching up](../docs/capacity.md#standbys), gave **469**, 365, 300, 65 and **391** ms. When the zone had gateways too (`whole-zone`), its kill cost **688** ms and its silence **1,070**, against goals of 400 and 500.

## 160 stages on separate machines

6,000 streams, at about 11 tokens a second each, run on 20 eight-core guests with a core for each stage, about two thirds busy. Their network is a tunnel that uses their cores. *Packed* keeps each replica on one machine, and *spread* puts it on four. Each column is one run of 63048fa, and the tokens of one request in 50 were checked. The release's figures are the range of six runs on another day.

| Event | Goal, ms | Packed, BBR | Spread, CUBIC | The release, 3aab045 |
| --- | --: | --: | --: | --: |
| No fault | 120 | 76 | **161** | 73 to 234 |
| Two machines join | 120 | 64 | **121** | 61 to 219 |
| Two drain | 120 | **130** | **176** | 248 to 473 |
| One's processes die | 300 | 244 | 269 | 453 to 2,067 |
| One loses power | 300 | 277 | 245 | 366 to 4,030 |
| One freezes | 300 | 289 | 267 | 366 to 4,461 |
| One loses 80% of its CPU | 400 | 316 | **471** | 601 to 2,544 |
| 7 of 20 are cut off | 3,000 | **3,343** | **3,515** | 3,338 to 14,579 |

The calm had 258,000 and 238,000 steps a second. No request failed. Some were refused while the load ramped up, and 779 in the packed run's last event. The floors (`journal/pacing-copies.md`) are about 215 ms for one machine and 1.3 to 2.2 s for seven.

## 1,000 stages

One run of 4184008 had 40,000 streams on separate machines, and failed or refused no request. The worst extra wait was 249 ms under five changes a second, 1,147 ms when five machines lost power, and 1,717 ms when a fifth were cut off. The tokens of one request in 50 were checked. The journal (`journal/cells.md`) has the method.

On one 32-core host, f659fe2 kept every promise in three runs of three with 1,000 stages, 32 gateways and 6,000 streams, under five changes a second and the loss of the directory's leader and of ten replicas. The worst extra waits were 2.8 to 4.4 s. A fourth run that had half of its cores for 12 s kept them too.

On one host, 400 stages and 40 gateways that have only three of their nine cores for 12 s stand still meanwhile. They are back at full speed within 10 s afterwards, with no failed request. Juries make such a shortage worse: with 200 stages held to two cores, the worst wait was 10 to 15 s, against 6 to 8 s without them.

`churn-600` runs 600 stages on one eight-core guest, through bursts of 30 changes, and `churn-deep` 240 with five times the streams on each. At b4b05f3 `churn-600` kept every promise on 19 seeds of 20.

## Machines on one host

These workloads put each machine in a network namespace, on a 32-core AMD EPYC guest that ran nothing else. The referee checks every token. Ranges are three runs of each commit in turn.

| Workload and commit | Event | Goal, ms | baton | The release |
| --- | --- | --: | --: | --: |
| `machines-wire`, busy machines with a limited cable; cd5acea | Two drain | 120 | **122 to 423** | 274 to 1,125 |
| | One's processes die | 300 | 211 to **1,688** | 937 to 1,923 |
| | One loses power | 300 | 221 to **620** | 762 to 977 |
| | One freezes | 300 | 200 to 256 | 639 to 1,140 |
| `machines-planned`, twelve stages to a core; 92598ac | One drains | 100 | **174 to 250** | 90 to 221 |
| | Two drain | 100 | **255 to 298** | 134 to 163 |
| | One joins | 100 | **116 to 171** | 133 to 162 |
| `machines-lost`, the same machines; one run of 06d7028 | One loses power | 300 | 289 | |
| | Its processes die | 150 | **373** | |
| | It freezes | 300 | **323** | |
| | A third are cut off | 2,000 | 1,358 | |
| `machines-gray`, the same; one run of 06d7028 | One is cut from other stages | 500 | 462 | |
| | From the directory | 150 | **305** | |
| | From gateways | 300 | 207 | |
| | One loses 10% of its packets | 500 | 393 | |
| | One loses 80% of its CPU | 400 | 358 | |
| | All lose half of their CPU | 300 | **332** | |

Drains of such crowded machines cost more than in the release, which is not explained.

## CPU

| Workload | Figure | baton | The release |
| --- | --- | --: | --: |
| `chat`, conversations; three runs of 63048fa in turn | CPU a step, µs | 195 to 211 | 174 to 224 |
| | First token, p99, ms | 94 to 107 | 88 to 119 |
| `real-speed`, a cheap model at full speed; three runs of about 06d7028 in turn | CPU a step, µs | 33.9 to 35.2 | 34.0 to 35.2, in the two that kept the promises |
| `overhead`, no model at all; mean of eight runs of 06d7028 | CPU a step, µs | 8.1 | 7.6 |

An idle cluster of 160 stages on one shared host took 0.22 and **0.31** cores in two runs, against a goal of 0.25. The comparison with other libraries (`make bench-peers`) has not been run on this version. The first release's figures (`journal/first-release-figures.md`) are the latest.

## Other workloads

These figures are from shortly before 3aab045. Rows with three of them ran on 8-core guests, and the others on the large guest.

| Workload | Figure | Measured | Goal |
| --- | --- | --: | --: |
| `peak` | Kill; freeze | 299; 333 ms | 400; 1,000 |
| | Drain; move; join | 24; **162**; 27 ms | 50 |
| | Memory | **14.8 GiB** | 14 |
| `herd` | A kill; two neighbours | 302; 568 ms | 500; 1,000 |
| `long-context` | Kill; freeze; a replica | 80; 173; 178 ms | 250; 900; 500 |
| `churn-1000` | Worst at a fault; p99 | 370; 32 ms | 1,000; 50 |
| | Worst outside the faults | 1,824 ms | |
| `overload` | A kill at ten times the load | 121; 93; 145 ms | 300 |
| `saturated` | First token, p99 | 1,300; 1,235; 1,319 ms | 2,000 |
| `stock-clients` | A gateway dies | 161; 190; 125 ms | 250 |
| | It freezes | 488; 532; 535 ms | 750 |
| | It drains | **126**; 27; 30 ms | 100 |
| `gateway-loss` | A gateway dies | 131; 134; 62 ms | 150 |
| | With a stage | 90; 111; 109 ms | 250 |
| | The same at 2aa1882, beside other runs | **991 ms** | 250 |
| | Just before a replica | 173; 159; 182 ms | 400 |
| `device` | Kill | 147; 161; 249 ms | 350 |
| | Freeze | 207; **569**; 250 ms | 500 |
| | p99 extra wait | **123; 126; 122 ms** | 120 |
| `dense` | Kill | **387; 563; 370 ms** | 300 |
| | Freeze | 448; 357; 406 ms | 450 |
| `wide` | Kill | 150; 136; 130 ms | 500 |
| `lone-peer` | Kill | 246; 268; 290 ms | 1,000 |
| `straggler` | Worst extra wait | 204; 169; 265 ms | 1,500 |
| `overhead` | CPU a step | **6.7; 7.2; 7.4 µs** | 6 |

## `peak` on one host

Three runs of each in turn on a 32-core AMD EPYC guest, with seeds 84501 to 84503 and `-check-every 20`. All kept the promises, and refused nothing.

| | Goal | f452ec26 | 4184008 |
| --- | --: | --: | --: |
| Kill, ms | 400 | 266 to 287 | 278 to 295 |
| Pause, ms | 1,000 | 309 to 460 | 372 to 398 |
| Drain, move or join, ms | 50 | 31 to 40 | 28 to 37 |
| First token, p99, ms | 2,000 | 1,239 to 1,274 | 1,238 to 1,249 |
| CPU for a step, µs | | 439 to 458 | 405 to 440 |
| GiB | 14 | **14.6 to 14.8** | **14.1 to 14.3** |

## Losing a zone, later

`zone-loss` runs 1,250 streams on 72 stages. Its 18 one-core machines, in three zones, are network namespaces on a 32-core AMD EPYC guest. These are one run each of c8ee897e, with seed 47201 and `-check-every 20`. No request failed or was refused.

| Workload | Event | Goal, ms | Worst extra wait, ms |
| --- | --- | --: | --: |
| `zone-loss` | A zone loses power; is cut off; is short of CPU | 450 | 408; 327; **614** |
| | Drains; is killed | 200; 300 | 77; 212 |
| `rolling-losses` | Its four events | 350; 450; 350; 350 | 306; 334; 299; 86 |
| `agents` | Kill; drain; power loss | 150; 100; 400 | 54; 52; 210 |
| `large-stages` | Kill; freeze; drain | 150; 300; 100 | 16; 215; 20 |
| `real-bytes` | Kill; freeze; move | 450; 600; 400 | 387; **776; 452** |

In `whole-zone` the zone has gateways too. With each event played alone, its kill cost **660**, **429** and 345 ms (goal 400; a20c8c50), and its power loss 492, **767** and 477 (goal 500; 0c7b0010).

## Losing the directory

`no-directory` cuts a fleet off from its directory, and then kills most members. These are three runs of f452ec26 on a 32-core AMD EPYC guest, with seeds 84501 to 84503. No request failed or was refused.

| Event | Goal, ms | Worst extra wait, ms |
| --- | --: | --: |
| The fleet is cut off from the directory | 100 | 23; 18; 39 |
| The quorum is lost | 100 | 17; 20; 16 |
| Meanwhile, a machine drains | 150 | 45; 22; 39 |
| Is killed | 250 | 62; 82; 75 |
| Freezes | 400 | 304; 291; 264 |
| The directory returns | 120 | 94; 91; **121** |

## Large fleets and large activations

`bench/fleet-cost.sh` compares fleets of different sizes at the same load for each stage, on one 32-core host. Each figure is one run.

| | 160 stages | 1,000, undivided | 1,000, in [cells](../docs/cells.md) |
| --- | --: | --: | --: |
| Sockets of a gateway | 330 | 2,004 | 384 |
| Sockets of a stage | 15 | 73 | 17 |
| Prompt tokens cached, behind a plain load balancer | 79.0% | 78.1% | 78.6% |

These were measured on four cores of a busy host:

| Figure | Measured | The limit | Method |
| --- | --: | --: | --- |
| First token of 32,768 positions, with 100 ms calls and 16 KiB activations | 2.8 to 3.1 s; up to 4.3 in a new cluster | 2.35 s | `bench/first-token.sh` |
| A Python engine's call with 128 × 16 KiB | 0.37 to 0.52 ms | 0.22 ms | `go test -run '^$' -bench Call ./model/external` |

## Overload

![Goodput and waits against offered load, beside the release's](overload.svg)

`bench/sweep.sh` made this on 8 cores, at commit 9f08b65, with clients that retry as the SDKs do. At ten times the capacity, goodput is 98% of the best rate. The first token's p99 is 2.7 s, against 22.5 s for the release.

It holds less well when all processes share too few cores. With `peak` on 16 cores, first tokens took 13 s and one stream waited 5.7 s. A gateway with one core keeps only a third of its goodput at ten times the load. Checks on engines also take CPU: 144 stages that were held to one core waited 12 to 14 s, against 2 to 4 s in 4184008.

## Before release 95bd87c2

[The goals, and what was measured](last-measurements.md) has the seeds and the method. † marks a run in which the guest's host withheld CPU.

### Losing a zone

`zone-loss` runs 1,250 streams on 72 stages, on 18 one-core machines in three zones. The last two columns ran in turn, on the same seeds. The first had other seeds and another guest.

| One zone | Goal, ms | df7f587f | 198eceef | 4184008 |
| --- | --: | --: | --: | --: |
| Loses power | 450 | 378†; 366; 333 | 405; 417; **591** | **1,132†; 1,217; 1,220** |
| Is cut off | 450 | 393†; 344; 411 | 374; 382; 342 | **1,069†**; 395; **1,118** |
| Is short of CPU | 450 | **1,683†; 995; 559** | **668; 614; 588** | **1,929†; 1,204; 716** |
| Drains | 200 | 192†; 79; 93 | 107; 100; 106 | **371†**; 171; **202** |
| Is killed | 300 | **331†**; 270; 205 | **452**; 241; **1,035** | **868†; 516; 638** |
| First token, p99, in the worst event | 2,000 | **3,729†**; 1,568; 942 | **3,175**; 1,208; 1,914 | **10,010†; 5,738; 4,354** |

In 4184008's first run, 31 first tokens were later than promised.

### `peak` on one host

`peak` runs 6,000 streams on 160 stages. Each event hits the busiest stage.

| | Goal | dd4f5610 | 4184008 | 24fc50b§ |
| --- | --: | --: | --: | --: |
| Kill, ms | 400 | 314; 283; 218 | 247; 236; 262 | 251 |
| Freeze, ms | 1,000 | 398; 470; 420 | 376; 439; 447 | 303 |
| Drain, move or join, ms | 50 | 30; 33; 32 | 34; 34; 35 | 30 |
| First token, p99, ms | 2,000 | 1,230; 1,251; 1,238 | 1,999; 1,249; 1,236 | **2,261** |
| CPU for a step, µs | | 389; 436; 431 | 438; 413; 421 | 440 |
| GiB | 14 | **14.1; 14.1; 14.2** | **19.6; 14.3; 14.1** | **22.1** |

§ Another seed and guest. One request in 20 was checked.

### 6,000 streams at 20 tokens a second

`real-speed` keeps two thirds of the host busy. The first three runs are of df7f587f and the fourth of c464683f, each in turn with 4184008. A step costs the same CPU, but most waits at a drain or a move were longer. That did not repeat with both versions side by side, at a quarter of the size.

| | Goal | baton | 4184008 |
| --- | --: | --: | --: |
| 1,000 steps a second | 480 | **466†; 460; 475; 467†** | **464†; 446†; 476; 461†** |
| CPU for a step, µs | | 35.8; 36.7; 35.2; 35.9 | 36.1; 37.6; 35.5; 35.9 |
| Extra wait, p99, ms | 25 | **62; 64; 30; 39** | **29; 49**; 23; **31** |
| Kill, ms | 100 | 72; 80; 87; 95 | 64; **121**; 79; **388** |
| Freeze, ms | 750 | 222; 440; **1,184**; 203 | 378; 290; 388; 260 |
| Drain or move, ms | 50 | **491; 327; 69; 195** | **51; 176**; 45; **71** |

## 2,000 stages and 100,000 streams, with no proxies

This is the third of three runs: 84e2a07b with 84 gateways, on 252 guests whose network is a tunnel that uses their cores. Of 626,000 requests none failed, and no checked token was wrong. One wait broke the 5 s promise.

| Event | Goal, ms | Worst extra wait, ms | Refused |
| --- | --: | --: | --: |
| None | | 512 | 0 |
| Five kills, drains or moves a second | 200 | **1,812** | **914** |
| A machine loses power; most of its CPU | 400 | **1,837; 6,136** | **514; 734** |
| A third of the stages' machines are cut off | 1,000 | **1,768** | **1,032** |
| The directory loses its quorum; returns | No more than the calm | 316; 353 | 0 |
| A machine freezes meanwhile | 400 | **1,344** | **61** |

By time and count, the refusals match two gateways whose hosts withheld over half of their CPU.

The earlier runs had two gateways to a machine, and no request failed in them either. In the first (efb7c4e8), the zone's loss cost **1,342** ms, and a bug that is now fixed made the directory's loss cost **1,844** ms and **2,632** refusals. The second (4f6cc067) was far worse from before any fault, with waits of up to **13,801** ms and **16,545** refusals. The probable but unproven cause is that hosts withheld 3 to 35% of its gateways' CPU (median 14%), against 1 to 2% on two machines sampled in the first. Needless moves at the directory's loss fell from 121,814 to about 5,500, and then to 212. `journal/full-size-run.md` has all three.
