# Real sizes, goal by goal

Most earlier figures for large state came from a busy host. These ran on 32 quiet cores whose memory had been touched, with the code of 87a77cd3, on three new seeds and shortened workloads. Two or three clusters ran side by side on cores of their own. Cables have 10 Gbit/s, and 0.5 ms of delay each way, or 1 ms in `large-copy`. `real-speed` and `real-bytes` have no cables.

† marks an older run, of 15de891f on a busy host, and ‡ one of 31a33554 or a little earlier on a busy host. Misses are bold.

| Goal | Must reach | Latest | What stands in the way |
| --- | --- | --- | --- |
| A 1 GB copy is whole again, s | 2 | **2.15; 2.42; 2.48** | [New pages fill the receiver's one thread](what-real-sizes-still-miss.md). With four cores a machine, stages get two threads: 1.64‡; **2.23**‡ |
| `second-loss`, ms | 600 | 162‡; 205‡, the worst of the whole run | Met. With the first kill 0.7 s after the first token, on cores that other work filled, a run took **2,185**‡, and in another the prompt was not done by then |
| `large-prompts`: a power loss, ms | 800 | **2,634; 1,347; 986** | The CPU for its bytes: see below |
| A lone prefill with its copy, against none | 1.15 | 1.13; **1.16**; 1.03 | The prefill takes 7.4 to 7.7 s with no copy, and 7.6 to 8.9 with one. The goal lies within that spread |
| A kill in a prompt of 130,000, s later: the first stage; the last | 1.1 | 0.51, 0.60, 0.57; 0.71, 0.77, 0.82 | Met. With exports that are three times as dear, the simulator has 2.3 s, which stays the known issue `heirs-prompt-waits-for-exports`. [Exports beside an heir's calls](a-kill-in-a-long-prompt.md) failed innocent requests |
| Bytes for each core, against bare TCP | 0.6 | 0.63‡; **0.53**‡, within a machine. Beside `large-prompts`, **0.17; 0.34** | Stages moved 1.09 and 1.05 GB/s a core, and bare TCP 1.72 and 1.98 just afterwards. Between machines the last figure is **0.39**. [Most of the cost is for each event](cost-of-a-byte.md), and not for each byte |
| `shared-prefix` | All 400 | All, with no refusal† | |
| 90% busy, and a zone is lost, ms | 1,000, and no refusal | 707†; 626†, with none | |
| `real-bytes`: first token p99; extra wait p99, ms | 1,500; 300 | **1,823, 2,393, 1,694; 439, 452, 425** | A token that travels with a prompt pays two calls of 105 ms at a stage. [Smaller slices buy one goal with the other](what-real-sizes-still-miss.md) |
| Its kill; freeze; move, ms | 450; 600; 400 | 442, **464, 458**; 447, 508, 410; **553, 544, 490** | The same: its p99 with no fault is as long |
| `real-speed` | See below | **Missed**, and no worse than the release | CPU |

## `real-speed` beside the release

The two ran in turn, for 27 s with a ramp of 9. That is steeper than the workload's 20 s, so the figures are worse than a whole run's 477,000 steps.

| | Goal | ea9b975e | 87a77cd3 |
| --- | --: | --- | --- |
| 1,000 steps a second | 480 | 395; 453; 423 | 383; 439; 437 |
| CPU for a step, µs | | 43.3; 39.7; 43.2 | 45.6; 41.7; 42.4 |
| Extra wait p99, ms | 25 | 135; 69; 86 | 122; 71; 90 |
| Two kills, ms | 100 | 146, 193; 51, 151; 108, 167 | 163, 178; 127, 162; 113, 90 |
| A drain, ms | 50 | 188; 129; 194 | 197; 87; 79 |
| Refused | 0 | 333; 258; 9 | 0; 0; 0 |

The medians of steps and of CPU lie within the release's range. Each run's cores waited for the host for 6 s or more, and for over 100 s in the first pair. The cluster used 17 or 18 cores and the referee 4 or 5. A fault costs little more than the p99 with none.

## `large-prompts`

This is the worst gap. Its power loss came at 20 s here, and at 30 s in the runs that gave 589 and 938 ms. The simulator has no regression: 48 seeds with no lost packets average 1,282 ms at c996368d, and 1,285 now.

Its prompts keep every device full, and copying them keeps each stage's one thread full. So a first stage's standby still lacks 3,000 to 4,000 positions when its stream has had several tokens. In one simulated loss, an heir had 9,400 of those to compute, which is five calls.

| Simulated, with no disk | Seeds | The mean worst wait, ms | Its cost |
| --- | --: | --: | --- |
| As it is | 12; 24 | 1,142; 1,218 | |
| Every standby is in its engine, whatever memory is left | 12 | 1,047 | |
| A first token waits until its standbys are level | 12 | 1,077 | First tokens' p99 goes from 4.8 to 8.8 s |
| Both | 12 | 1,157 | 9.4 s |
| Streams' copies go before prompts' | 24 | 1,476 | |
| A crowded machine does not slow its copies | 24 | 1,218 | |
| **A byte costs a quarter of the CPU** | 12 | **594** | |
| A byte costs nothing | 12 | 599 | |

So no order of work helps, and cheaper bytes would. None of these trials of one line was kept.

A profile of real stages, on a busy host, has no one place to save that much.

| Share of the stages' CPU | % |
| --- | --: |
| The fake model's calls | 35 |
| The kernel's sending; receiving | 11; 6 |
| Page faults outside those calls | 6 |
| Eight copies in memory, of 1.3 to 3.2 each | 16 |

With four cores a machine, and so two threads a stage, real processes took **905‡ and 944‡** ms.

Two of the three runs also broke the referee's rule for a first token after a fault, with 8.5 and 11.7 s. That rule allows 5 s and the prompt's hashing. It leaves out the calls' 100 ms and the prompts ahead, though first tokens had a p99 of 11.5 to 13.8 s in these runs. The fleet has also lost a quarter of devices that were full. The release was not run beside these. Its p99 was [12 to 18 s](copies-at-the-networks-rate.md).

## The other shapes

| Shape | How it was tried | Result |
| --- | --- | --- |
| 40 KiB activations and 1 KiB of state | Real processes† | A kill, a freeze and a lost replica cost 172, 362 and 325 ms |
| A million positions, with a stage killed in the prompt and a replica after it | Real processes† | The first token took 13.7 s, and no token waited over 108 ms |
| Thin cables that every hop crosses, with 16 KiB activations | Real processes‡, two seeds, built so that gateways do not regroup a replica on one machine. Eight streams, and 0.1% of packets lost | At 300 Mbit/s a power loss cost 219 and 206 ms. At 50 it cost 497 and 367, and no token waited over 575. There prompts take 4 to 8 s to cross, and one run broke the referee's rule for first tokens |
