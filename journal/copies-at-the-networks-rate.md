# Copies at the network's rate

## The problem

A model tester killed the holder of a stream with 1 GB of state, on cables of 10 Gbit/s. The new copy took 7 s with no delay on the cable, and 15 s with a round trip of 2.6 ms. A second loss 3 s later waited 10 s. A second copy crawled at 5 MB/s, and no metric showed it. Three limits acted together:

- A link had 256 KiB on its way, whatever its round trip.
- [The rate](pacing-copies.md) began at 8 MB/s and grew by a tenth in 50 ms. It was capped at twice what the engine had computed, which is nearly nothing at an heir that has only decoded.
- An export had the engine only between two calls, and at most 16 MiB.

The floor is 0.8 s for the cable. The fake model's floor is higher: its receiver writes each byte into memory that is new to the process, and with no disk it does so twice, in the store and in the engine. On the guests used here a GiB of new pages cost 0.6 s, and 2.1 s if the host had to back them first. Writing it again cost 0.09 s.

## The design

| Part | Rule |
| --- | --- |
| Window | A link may have on its way what its peer has confirmed in the last two round trips and 3 ms, up to 16 MiB. So it doubles with each trip that meets no queue, stays small on a thin cable, and is lost at rest |
| Rate | A round trip with under 3 ms of queue raises it by a quarter, if it has held a piece back. After a halving it grows as before for half a second. The cap is gone |
| Cores | A process that waits for a core a quarter of the time counts that as a short queue |
| Grants | Each is at most 3 ms of the receiver's rate |
| Side job | An engine that says it is `Overlapping` gets its transfers from a second goroutine, a piece at a time |
| Other engines | While a loss would cost over a second, an export may take up to 50 ms and a sixteenth of the memory |

The rate stays beside the windows because a machine has up to 160 such links. Even one piece on each would queue for seconds on a thin cable.

**The side job keeps failures as simple as they were.** A job that owners are told of has the engine alone, so a crash is blamed on what it had. A job that fails is finished only after the other has returned. Without that, an export that fails beside a step loses the step's output, and the simulated stream stalled for 30 s. A third of the simulator's seeds now have such an engine.

`Overlapping` is an interface of its own, and no field of `Limits`. An engine that wraps another and passes `Limits` on would otherwise claim what its own code cannot do.

## Each change by itself

Simulated: 130 MB of state, calls of 100 ms and a round trip of 3 ms. The time is from the heir's first token until under 10 MB have no copy, so it is rounded up to a call. The first four rows were taken while a calm trip raised the rate by an eighth.

| | ms |
| --- | --: |
| All of the above | 610 |
| The rate does not climb | 1,930 |
| The window is fixed | 713 |
| No side job, and exports of 16 MiB | 1,219 |
| All, and the rate climbs by a quarter | 407 |
| That, with a fixed window | 611 |
| That, with no side job and borrowed memory | 710 |

With no side job, exports of 16 MiB allow 160 MB/s. With the borrowed memory, 490 MB went at 480 MB/s. Simulated exports cost almost no time, so that run does not show the tokens' wait. It is bounded by the 50 ms, and was not measured on a real engine.

## Real processes

These ran on 32 quiet cores, ea9b975e and the new build in turn, on three new seeds. Machines are network namespaces with two cores each, no disk, and cables of 10 Gbit/s. Two or three workloads ran side by side on cores of their own. The guest's memory was touched first, since a page's first use there takes ten times as long, and tripled a prefill.

| | ea9b975e | Now | Goal |
| --- | --- | --- | --- |
| From a kill until 1 GB has a copy again, at 2.6 ms, in s | 9.3; 9.9; not in 16 | 2.4; 2.4; 2.5 | 2: **missed** |
| `second-loss`, cut to 37 s: the worst wait, ms | 9,932; 9,943; 10,216 | 307; 272; 427 | 600 |
| A prompt of 60,000 with 32 KiB of state: first token, s | 21.8; 18.9; 18.7 | 8.3; 8.9; 9.0 | |
| The same with `--standby never` | 8.2; 7.7 | 7.9; 7.6; 8.1 | |
| Their ratio | 2.4 to 2.7 | 1.05; 1.16; 1.11 | 1.15: one run over |
| `large-prompts`, cut to 38 s: the power loss, ms | 1,104; 1,476; 1,719 | 1,617; 1,230; 394 | 800: **missed** |
| Its first tokens' p99, s | 17.6; 13.3; 12.4 | 7.8; 6.3; 5.4 | |
| Its share of positions copied | 0.26 to 0.31 | 0.67 to 0.79 | |
| Its memory, GiB | 17.5 to 21.4 | 24.3 to 27.1 | |
| Its refusals | 48; 54; 48 | 47; 30; 19 | |

The first row goes by `baton_gateway_exposed_generations`, read ten times a second. It includes the failover's 0.3 s, in which nothing is copied. In one of the release's runs the prompt was not done at the kill. In an earlier build's profile the receiver's one thread was full at 580 MB/s, mostly with new pages. A second thread gave the same 2.4 s. In `second-loss` the copy was whole after 2.3 to 2.9 s, so there is little to spare before the second kill at 3 s.

One run each, with the store on a disk and no delay:

| | First token p99 | Extra wait p99 | Kill | Freeze | Move | Refused |
| --- | --: | --: | --: | --: | --: | --: |
| `real-bytes`, ms | **1,886** | **389** | 420 | **604** | **412** | 0 |
| Its goals | 1,500 | 300 | 450 | 600 | 400 | 0 |
| `real-speed`, at 482,600 steps a second | 82 | 16 | **128** | 227 | 26 | 0 |
| Its goals, at 480,000 | 250 | 25 | 100 | 750 | 50 | 0 |

The kill in `real-speed` may be the price of the cliff's removal, since a holder near its budget now has streams with no copy. That was not run apart, and the release was not run beside these two.

The scene `long` of `make promises` kills a stage in a prompt of 130,000 tokens. Played alone on four cores, its longest wait beyond the prompt's own time was 1.31 s with ea9b975e and 0.23 s now. So the 5 to 9 s that were seen with six scenes at once did not show with either, and that case was not run again.

## An heir's first calls

A failover with a whole copy cost 280 to 550 ms, by how far the standby lagged. An heir that had never run began with a call of 4 positions, and then 32. Now its first call has up to 256 if the warm-up showed a high fixed cost. Beside an engine that overlaps, a standby lags by at most one piece, and an heir's imports do not wait for calls.

## What it costs

- **Memory:** up to 16 MiB on its way for each link that is copying at speed. An engine that cannot overlap may borrow a sixteenth of `--memory` at each end, of memory that is free.
- **Tokens on a cable of 300 Mbit/s:** the simulated drain's worst extra wait was 40 to 93 ms on twelve seeds, within the test's old limits. Those figures are from before the climb was doubled, after which the test still passes.
- **Busy cores:** see the table below.

| The loss of two one-core machines, 18 simulated seeds | Mean wait, ms | Positions copied during the rebuilds |
| --- | --: | --: |
| Before | 1,343 | 17,600 |
| No cap | 1,283 | 19,200 |
| The wait for a core is added to each trip | 1,470 | 16,800 |
| Four times that wait is | 1,378 | 10,500 |
| **Waiting a quarter of the time counts as 4 ms** | 1,375 | 15,200 |

The fourth row protects least in a fleet that is always busy, so the last was kept.

## Wrong guesses

- **A window of the process's rate times the round trip** (69bf0dc7). A sender kept a high rate from an earlier link, and sent 12 MB at once to a receiver whose rate was 26 MB/s. That then granted nothing for half a second, and so saw no round trips to climb on. A rate must decay by the time that has passed, and a window belongs to one path.
- **Climbing at all times.** A sender that always has more kept a cable's queue at 15 ms, against 6 with the pause after a halving.
- **Sizing the window by the quickest recent round trip.** A queue that never empties becomes the quickest, widens the window, and grows. At 200 Mbit/s it reached 4.7 MB in 15 s.
- **Huge pages** for blocks and chunks. The copy fell from about 450 MB/s to under 100, since the host backed each 2 MiB anew. [An earlier try](real-sizes.md) had found the same. On bare metal they should remove most of the receiver's cost.

## The cliff between no copies and all

A holder copied only very long streams until its whole state would take 50 ms to rebuild on each peer, and then every stream. Copying made its positions dearer, which kept it over that threshold. A model tester measured 17 to 23% more CPU a step above it, and twice the p99 wait. With a trial patch that copied only the share over the budget, the p99 fell from 41 and 28 ms to 21 and 22.

Now each generation has a fixed lot, and the share that is copied grows from none at one budget to all at two. The trial patch left a whole budget uncopied at any load, which is 16 times what a full holder leaves today. Choosing the longest streams would need their distribution, which a gateway does not know. It would also copy more bytes, since every stream that grows past the threshold is copied whole.

## What stands in the way

A repair's last half second is the fake model's new pages, and the failover before it. An heir could export what it has imported before it has matched its reader, as it does in a prompt. Its standbys would then have to go if it diverges.

`large-prompts` is bound by CPU. Its eight stages compute about 100,000 positions a second, of 16 or 32 KiB to copy each, on two cores a machine. Simulated, the machines are 87% busy when half of that is copied, and four seeds cost 0.83 to 1.36 s for the power loss.

| Tried in the simulator, four seeds | Worst wait, ms | Refused | Kept |
| --- | --- | --- | --- |
| As it is | 940; 826; 1,316; 1,363 | 31 to 46 | |
| A copy counts as free for an engine that overlaps | The same | The same | No |
| A log as large as the state is left out of copies | 693; 1,179; 627; 1,585 | 12 to 33 | No: the waits are within the spread. It is the next thing to try |

These runs limited calls to 2,048 positions and had no disk, which the simulator's replay of a workload does not do by itself.
