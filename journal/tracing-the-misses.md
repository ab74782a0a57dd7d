# What the missed goals are made of

A scratch build of 605aeaa0 logged when each stage of a stream was given up, replaced and level again, and what each timeout was made of. It ran on the guests of [the second round](last-measurements.md#the-second-round). Times are in ms after the fault. None of these causes was fixed.

## A zone is killed after another has drained

Seed 93303 of `zone-loss` had twice cost over 1,000 ms. It now cost 366, so that wait itself was not caught. Exits were seen within 52 ms.

But the survivors took over 22 to 412 stages each, against 103 to 181 at the power loss and the cut. Another zone had returned from its drain 22 s before. Streams that were older than that could have their standbys only in the third, and nothing moves a standby that is safe where it is. 21 of them had to come from a disk, and the two slowest streams waited 210 and 240 ms for those.

Such machines have no CPU to spare, which probably explains the spread. It is not the whole cause: two later seeds with that order of faults cost 205 and 270 ms. Spreading standbys after a zone's return would be a new rule, and would copy half of them again.

One more run, with a quarter of the guest's CPU withheld, cost 1,694, 1,405 and 2,755 ms for a drain, a kill and a shortage.

## A zone is short of CPU

Two runs cost 622 and 588 ms. Standbys were within 20 positions, so neither copies nor rebuilds are the cause. Each starved machine is judged by itself, once all its processes have reported. In one run the first verdict came at 268 ms, and the median stage was asked to hand back at 514. That took a starved process up to 130 ms more. The worst streams had three or four stages in the zone, and waited for them in turn.

## A zone falls silent while a gateway dies

This event of `whole-zone` costs either about 430 ms or over 1,200. Four logged runs on quiet hosts gave 1,205, 449, 1,514 and 414. Three with 2 to 13% withheld gave 608, 1,542 and 440.

In the slow ones, silent stages were given up only after 0.9 to 1.4 s. In the 1,514, the gateway counted 12 of 17 machines as strained, which is as many as survived. That stretches the timeout to 1.1 s (`health/strain.go`), and the question to witnesses waits with it. No crowding was reported.

The first guess was that the gateway took its own stall for the others' lateness. But in the disturbed runs it had been awake, and both gateways saw the survivors answer up to 170 ms late, before any takeover. The resumes are the likely load. Ignoring such lateness would risk running steps twice in [a fleet that is late everywhere](a-late-fleet.md), so the rule stayed.

The kill in those runs cost 626, 350, 401 and 329 ms, and 732, 938 and 582 when disturbed. On the quiet hosts, the last stage was given up at 165 to 211 ms. In the 626, the slowest replacement's core was full.

## `real-bytes`

One run cost 381, 640 and 434 ms, with a p99 of 398 for extra waits and 2,540 for first tokens. The 640 came four seconds after the freeze. No stage of that stream moved meanwhile, nor in the 434. A prompt may double a call of 50 ms, and a token can wait for one such call and ride in the next, at each of four stages. That allows 600 ms with no fault.

## Four more misses

These were traced with a scratch build of 0e11e2bb, on 16 cores of a 32-core AMD EPYC guest whose other cores ran tests. Its load varied widely, so only runs that shared the same minute compare well. The tokens of one request in 50 were checked, and every run kept the promises.

### `no-directory`'s freeze

The guess was an allowance for crowding or strain. Both were zero at every verdict. The time is the permit's, which grows to save heartbeats: by 8 ms for each stage on a core, times the gateways that use the stage (`health/permit.go`). With eight stages to a core, that is 64 ms a gateway. By the freeze, which follows a drain and a kill, up to five used one stage.

| Version | Seed | Most gateways on a stage | Longest permit | Longest silence before a verdict | Worst extra wait |
| --- | --- | --: | --: | --: | --: |
| 0e11e2bb | 95101 | 4 | 256 | 296 | **505** |
| | 95102 | 5 | 320 | 364 | **412** |
| | 95103 | 4 | 256 | 292 | 303 |
| f452ec26 | 95101 | Not logged | | | 350 |
| | 95103 | 4 | 256 | 307 | 315 |

So five gateways miss the goal by about as much as the 420 and 426 did. The rule is the same in f452ec26, which gave 264 to 304. In the 505, the next token came 250 ms after the takeover. The host withheld 3% of the CPU in that run, and that part was not traced further. The rule stayed, since a shorter permit costs heartbeats on the fullest cores.

### `peak`'s memory

One run at half size (seed 95201) took 9.9 GiB. These are the processes' own counts at its end, which include some pages that are not resident.

| Part | GiB |
| --- | --: |
| Running generations' state and logs | 4.2 |
| Standbys that are in engines | 2.2 |
| Checksums, and the store's chunks in memory | 0.4 |
| Stages' other live heap: part-filled and pooled blocks, buffers, and what an idle process has | 1.6 |
| Their garbage and unused heap | 0.7 |
| Their stacks and the runtime's tables | 0.8 |
| Gateways and the directory | 0.5 |

Without the standbys, twice that is about 15 GiB, so the goal of 14 has no room for any. A standby is loaded when its rebuild is estimated at over 2 s (`LoadsAtLeisure`), and stays loaded. The estimate was usually 1 to 1.5 s, and reached 4.9 s on this busy guest. Neither of the other two estimates that load one reached its limit in 17,000 samples. So memory follows the host's disturbances, which probably explains the spread from 14.5 to 15.8.

One part was waste. The pattern for a key's name counted up to 64 Unicode letters, and compiling it took 2.4 MB and 7 ms in every process. Counting them apart took an idle stage from 10.9 to 9.1 MiB (the mean of 40, in two runs each). That would be 0.3 GiB of `peak`, which was not run again.

### `large-stages`' CPU and drain

The first credit for [keeping finished turns](store.md) is 131,072 positions a replica, whatever their size. Here that is 4 GiB for each copy of each stage, and no prompt ever repeats. Writing to the store took 32% of the stages' CPU in a profile, mostly to get fresh pages for the kernel's cache. Such pages, the heap's included, took 40%.

These are one run each with two stages in place of four (seed 95301). The guest was much quieter in the second.

| `--keep-turns` | In the store, GiB | Stages' cores: own; kernel's | CPU a step, µs | Kill; freeze; drain |
| --- | --: | --: | --: | --: |
| 5m | 16.0 | 2.2; 3.6 | 1,716 | 29; 262; **106** |
| 0 | 1.1 | 1.5; 0.8 | 725 | **239**; 229; 23 |

The worst streams of that drain did not move, and waited two seconds after most handovers. A wait of 207 ms came with no fault at all. So the drain's miss is probably this load too. A credit in bytes would bound it, but would be a new threshold. The kill of 239 looks like [an exit that was seen late](quick-exits.md#exits-that-were-still-seen-late).

### `real-speed`'s waits

The longer waits were not pinned on any change. One pair in turn at half size did show them, with a p99 of 64 ms against the release's 34. Most of the longest hit all of one gateway's replicas at once. That gateway's permit for one stage had grown to 1.1 s just after such a stall, so the freeze cost 1,478 ms. A second run on a quieter guest had a p99 of 20.

The versions then ran at the same time on the same cores, at a quarter of the size. Only the third pair had no logging.

| Seeds 95404 to 95406 | Extra wait, p99 | Drain or move | CPU a step, µs |
| --- | --: | --: | --: |
| 0e11e2bb | 14.2; 14.4; 22.0 | 27; 27; 76 | 32.7; 33.1; 34.1 |
| Release | 13.3; 14.1; 20.4 | 28; 39; 53 | 30.5; 30.9; 32.4 |

Two changes since the release were suspects, so four clusters of an eighth ran together, while the guest was busy. All but the release had logging.

| Seeds 95403, 95407, 95408 | Extra wait, p99 | CPU a step, µs |
| --- | --: | --: |
| 0e11e2bb | 35; 50; 48 | 37.5; 39.8; 39.2 |
| With 12 MB between a stage's collections, not 6 | 29; 40; 57 | 37.3; 39.2; 38.7 |
| With no [write-back](real-sizes.md#the-stores-write-back) | 32; 40; 58 | 36.4; 38.2; 38.2 |
| Release | 36; 52; 64 | 36.8; 38.4; 38.0 |

Write-back costs about 3% of the CPU, which is the whole difference from the release in these runs. Neither change shows in the waits. At full size two thirds of the host is busy, and a few percent may matter more there.
