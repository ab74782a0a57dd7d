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
