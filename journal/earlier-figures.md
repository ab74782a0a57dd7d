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

One later run, with [quicker catching up](../docs/capacity.md#bandwidth), gave **469**, 365, 300, 65 and **391** ms. When the zone had gateways too (`whole-zone`), its kill cost **688** ms and its silence **1,070**, against goals of 400 and 500.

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

| | 160 stages | 1,000, undivided | 1,000, in [cells](../docs/architecture.md#cells) |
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

## From 198eceef to 981b5129

These tables are as the manual had them before it kept only the newest figure of each workload.

Each figure names its commit. 46436821 has most of the fixes since release 95bd87c2. Those two ran in turn on seed 811, with all tokens checked in the first run and one request in ten afterwards (`journal/cost-of-the-fixes.md`). The other commits are older. 4184008 is the release before 95bd87c2, and 24fc50b the first version. All ran on 32-core AMD EPYC guests, where machines are network namespaces. In those, the later commits kept every promise and refused nothing, except as noted. All of 198eceef's and `real-bytes`' tokens were checked, and those of one request in ten for c464683f.

Worst waits can differ fourfold between seeds. † marks a run in which the guest's host withheld CPU. `journal/last-measurements.md` has the older runs' seeds, method and causes.

### Losing a zone

`zone-loss` runs 1,250 streams on 72 stages, on 18 one-core machines in three zones.

| One zone | Goal, ms | 46436821 | 95bd87c2 |
| --- | --: | --: | --: |
| Loses power | 450 | 387; 365; 402 | 434; 366; 360 |
| Is cut off | 450 | 406; 441; 383 | 421; 406; 409 |
| Is short of CPU | 450 | **648**; 420; **745** | **654; 460; 525** |
| Drains | 200 | 107; 83; 90 | 102; 74; 97 |
| Is killed | 300 | 252; 231; 191 | 250; 209; 249 |
| First token, p99, in the worst event | 2,000 | 1,515; 1,426; 1,624 | **3,930**; 1,666; 1,280 |

In 95bd87c2's first run, one first token was later than promised. Older commits had waits of up to 1.9 s on other seeds.

Behind proxies, with the zone's gateways, on three seeds each. `zone-with-proxies` has the same fleet. `zone-crowd` has 144 stages, and 1,200 streams at each gateway.

| Workload | What loses power | Goal, ms | 981b5129 | 0e34b312 |
| --- | --- | --: | --: | --: |
| `zone-with-proxies` | A zone | 600 | **671†**; 577†; 513† | 550; 443; 522 |
| | A gateway's machine | 400 | **434†**; 335†; 356† | 294; 292; 335 |
| `zone-crowd` | A zone | 600 | **2,272†; 666; 667** | |

### Losing crowded machines

`machines-lost` runs 6,000 streams on 144 stages, twelve to a core.

| Event | Goal, ms | 198eceef | 4184008‡ | 24fc50b |
| --- | --: | --: | --: | --: |
| A machine loses power | 300 | **386; 842; 376** | **1,136; 491** | **1,485** |
| Is killed | 150 | **252; 267; 234** | **550; 474** | **1,267** |
| Freezes | 300 | **482; 620; 737** | **1,138; 1,143** | **1,389** |
| A third are cut off | 2,000 | 1,986; 1,207; 1,297 | **2,064; 2,204** | **18,521** |
| CPU for a step, µs | | 47; 43; 42 | 40; 38 | |

‡ The second and third runs. In the first, the host withheld over half of the CPU, waits reached 19.6 s, and 2,170 requests failed.

### `peak` on one host

`peak` runs 6,000 streams on 160 stages. Each event but the join hits the busiest stage.

| | Goal | d000ae20, seeds 811 and 907 |
| --- | --: | --: |
| Kill, ms | 400 | 237; 252 |
| Freeze, ms | 1,000 | 450; 367 |
| Drain or move, ms | 50 | **71**; 28 |
| Join, ms | 50 | 29; 37 |
| First token, p99, ms | 2,000 | 1,393; 1,210 |
| CPU for a step, µs | | 462; 408 |
| GiB | 14 | **17.2; 14.9** |

### 6,000 streams at 20 tokens a second

`real-speed` keeps two thirds of the host busy. A step takes about 12% more CPU than in 95bd87c2. In the third run, 151 requests were refused before any fault. Neither was traced.

| | Goal | 46436821 | 95bd87c2 |
| --- | --: | --: | --: |
| 1,000 steps a second | 480 | **453; 461; 467** | 482; **475**; 480 |
| CPU for a step, µs | | 40.3; 39.0; 37.6 | 34.3; 35.4; 34.7 |
| Extra wait, p99, ms | 25 | **69; 53; 40** | 17; 23; 22 |
| First token, p99, ms | 250 | 218; **264**; 170 | 92; 103; 122 |
| Kill, ms | 100 | **112**; 67; **102** | 84; **110**; 36 |
| Freeze, ms | 750 | 148; 226; 290 | 179; 202; 196 |
| Drain or move, ms | 50 | **193; 250**; 49 | **73; 71; 68** |
| Requests refused | 0 | 0; 0; **151** | 0; 0; 0 |

### Other workloads

These are one run each. `herd` and `chat` ran in turn with 4184008. Its other runs had other seeds and guests.

| Workload | Event | Goal, ms | c464683f | 4184008 |
| --- | --- | --: | --: | --: |
| `no-directory` | The directory is cut off; loses its quorum; returns | 100; 100; 120 | 42; 24; 73 | |
| | Meanwhile a machine drains; is killed; freezes | 150; 250; 400 | 50; 129; **420** | |
| `whole-zone` | A zone with a gateway is killed; loses power | 400; 500 | **612; 1,369** | **972; 1,494†** |
| `rolling-losses` | One power loss; several; a freeze; another | 350; 450; 350; 350 | 303; 386; 302; 78 | 270; **1,123; 461**; 80 |
| `large-stages` | Kill; freeze; drain | 150; 300; 100 | 50; 300; **198** | **1,081; 1,247**; 19 |
| `agents` | Kill; drain; power loss | 150; 100; 400 | 52; 86; 242 | **155; 175**; 304 |
| | First tokens after those, p99 | 600; 500; 800 | 199; **514**; 184 | **1,387; 2,463; 1,522** |
| `herd` | A kill; a stage and its replacement; two neighbours | 500; 1,000; 1,000 | 268; 762; 506† | 279; **1,461**; 504† |
| `chat` | Drain; join; kill; move | 100; 100; 150; 100 | 12; 13; 22; 12 | 12; 42; 16; 12 |

In `large-stages`, c464683f keeps standbys of large state. It used 44 GiB and 1,420 µs of CPU a step, where 4184008 used 26 GiB and 388 µs. Much of that CPU stores cached prefixes that this workload never reuses, which `--keep-turns 0` turns off.

### Large activations

`real-bytes` has 16 KiB activations, 8 KiB of state and 50 ms calls, to which the fake model adds 45 ms in a prompt. This is one shortened run of caf652ee, on 16 quiet cores. It refused nothing.

| ms | First token, p99 | Extra wait, p99 | Kill | Freeze | Move |
| --- | --: | --: | --: | --: | --: |
| Goal | 1,500 | 300 | 450 | 600 | 400 |
| Measured | **1,813** | **427** | **544** | 444 | **538** |

Below, the first two rows are of 198eceef, and the others of 55def934.

| Figure | Measured | The limit | Method |
| --- | --: | --: | --- |
| First token of 32,768 positions, with 100 ms calls and 16 KiB activations | 2.9 to 3.2 s; 4.0 in a new cluster | 2.35 s | `bench/first-token.sh` |
| A Python engine's call with 128 × 16 KiB | 0.51 to 0.57 ms | 0.22 ms | `go test -run '^$' -bench Call ./model/external` |
| Bytes that stages move, for each core outside the model (goal 0.6 of bare TCP; 10bb6c4f) | 0.90 to 0.95 GB/s within a machine, or **0.53 to 0.56** | 1.7 GB/s | The workload of `bench/links.sh large` |
| CPU that `--tls` adds to stages, at 64 B (goal 15%) | 1 to 5% | | `bench/links.sh small`, with and without `BATON_TLS=true` |

### Copies

These ran on 32 quiet cores, with new seeds, delay on the cables and shortened workloads. Rows with ‡ are of 10bb6c4f, with `GOMAXPROCS=2` for stages.

| | Goal | caf652ee | ea9b975e |
| --- | --: | --: | --: |
| `large-copy`: 1 GB has a copy again, at 10 Gbit/s and a 2.6 ms round trip, s | 2 | **2.6**; 1.95 with `GOMAXPROCS=2` | **9.3 or more** |
| `second-loss`, ms‡ | 600 | 102 to 180 | **10,000** |
| A lone prefill with its copy, against one with none‡ | 1.15 | 1.13 to 1.15 | **2.4 to 2.7** |
| A kill in a prompt of 130,000 on two stages delays its first token by, s | 1.1 | 0.27 to 0.76 | |
| `large-prompts`, a power loss, ms | 800 | 589; **938** | **1,104 to 1,719** |
| A prompt of 100,000 on eight stages, s. Their calls need 10.6 | | 12.3 | 16.1 |

### Full fleets

These are one run each, with `bench/referee` on a busy host.

| Workload | Result | Goal |
| --- | --- | --- |
| `shared-prefix` | All 400 streams run, where ea9b975e admitted 79. A kill cost 238 ms | No refusal; 500 ms |
| `nearly-full` | Devices make full calls 94% of the time, and 28% of that is batch work. A zone's loss cost 658 ms, and no other request was refused | No refusal; 1,000 ms |

### Against messaging libraries

This is the dense traffic of `make bench-peers` at 64 B, on 55def934. Figures are medians and ranges of three runs, or six for baton. A library gets its best `GOMAXPROCS` for each figure. baton does **1.4** times the best library's steps, where the goal is twice.

| | 1,000 steps a second | CPU for a step, µs |
| --- | --: | --: |
| baton | 1,640 (1,575 to 1,914) | 2.6 (2.2 to 2.8) |
| 4184008 | 1,750 (1,646 to 2,063) | 2.5 (2.0 to 2.5) |
| NATS | 1,167 (1,153 to 1,196) | 2.0 (1.9 to 2.2) |
| Proto.Actor | 1,157 (1,151 to 1,183) | 4.0 (4.0 to 4.4) |
| gRPC streams | 1,046 (1,003 to 1,053) | 4.6 (4.3 to 5.2) |
| Raw TCP, the floor | 4,662 (4,658 to 4,742) | 0.5 |
