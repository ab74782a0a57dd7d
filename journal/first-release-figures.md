# Figures of the first release

These runs were the figures page of 24fc50b. [The current figures](../docs/performance.md) replace them.

All figures are from 32-core AMD EPYC guests, with the whole cluster and its load on one machine, over
loopback. [Many machines](fleet-runs.md) and [the directory](../docs/guides/repair-directory.md) have their own. *Extra wait* is the time
between two tokens, less the model's step delays. The **baseline** is commit 1dc0936.

## The referee's workloads

```sh
make referee
bin/referee -goals -seed 811 bench/workloads/peak.json
```

Waits are the worst extra wait of any stream, bystanders included. This is one run of each with seed 811, at commit 2d3f6be, on a quiet host.
All kept the promises and met their goals. `fleet-share` needs [many machines](fleet-runs.md).

| Workload | Figure | Measured | Goal |
| --- | --- | --: | --: |
| `peak` | Kill; freeze | 241; 341 ms | 400; 1,000 |
| | Drain, move, join | 24–31 ms | 50 |
| | First token, p99 | 1,242 ms | 2,000 |
| | Steps a second | 25,433 | 24,500 |
| `overhead` | CPU a step | 2.8 µs | 6 |
| `real-speed` | Kill; freeze | 30; 72 ms | 100; 750 |
| | Drain, move | 14–15 ms | 50 |
| | p99 extra wait | 8 ms | 25 |
| | Steps a second | 506,400 | 480,000 |
| `churn-1000` | Worst; p99 | 366; 16 ms | 1,000; 50 |
| `herd` | Kill with 300 generations | 223 ms | 500 |
| | The heir dies too; two neighbours | 278; 466 ms | 1,000 |
| `lone-peer` | Kill | 226 ms | 1,000 |
| `long-context` | Kill; freeze; a replica | 53; 103; 165 ms | 250; 900; 500 |
| `wide` | Kill | 228 ms | 500 |
| `straggler` | Worst; p99 | 104; 7 ms | 1,500; 25 |
| `control-faults` | The directory's leader; a gateway's death | 11; 8 ms | 100; 500 |

In `overhead` the pipeline outruns the gateway's writes, so most writes carry several tokens.

**A busy host misses goals.** `real-speed` and `churn-1000` keep over half of the machine busy, and much of their wait is for a core. On a guest that was
about 40% slower, `churn-1000` had a p99 of 160 to 300 ms, worst waits of 0.9 to 2.2 s and thousands of refusals. [The journal](overload.md#on-a-busy-host) has such runs.

### Beside the baseline

In turn on another guest, with seeds 711 to 713 for both, at commit a3f74a4. The host was busy during the first pair. Misses are bold.

| Figure | Baseline | Now |
| --- | --: | --: |
| `peak`, worst extra wait, ms | 485, 462, 497 | 323, 305, 347 |
| The kill alone | 268, 206, 275 | 244, 199, 264 |
| The join | **87**, 33, 32 | **121**, 31, 31 |
| `peak`, CPU a step with the model's own, µs | 471, 367, 388 | 483, 404, 399 |
| `overhead`, CPU a step, µs | **10.1, 7.4, 6.8** | 5.1, 4.3, 4.4 |

`peak` takes 2 to 10% more CPU than the baseline. The likely cause is its shorter permit, which needs more heartbeats.

### Memory and wasted hops

`bench/memory.sh WORKLOAD.json` compares all processes' memory, less 15 MB each, with the state, logs and copies that stages hold. The goal is 1.3.
`peak` takes 1.10 times its 17.8 GB. `real-speed` takes 1.28 times its 11.3 GB, and was still rising, from 1.21 half a minute before.
Standbys are nearly half of that, and add no CPU that can be told from noise.

With `BATON_AUDIT` set, `churn-1000` wasted one hop in 75 million steps. The goal is at most one for any step. On a host that the recording overloaded, some step has wasted **three**.

## Kills and freezes at peak

```sh
baton chaos --preset peak --seed 19 --faults kill,freeze --every 4s --duration 355s --json >now.json
bench/plot-waits.sh now.json baseline.json >docs/waits.svg
```

160 stages and 6,000 streams on 24 cores; 33 kills and 33 freezes, at commit 6fec480. There were no other kinds of fault. The baseline's run had another seed, and other work on the remaining cores.
Redoing a lost step takes 235 ms by itself. A fault costs less when no stream's token is at that stage.

![The distribution of the worst extra wait after kills and freezes, beside the baseline's](waits.svg)

| | Now | Baseline |
| --- | --: | --: |
| Kill: median; worst | 254; 316 ms | 311; 651 ms |
| Freeze: median; worst | 315; 370 ms | 534; 997 ms |
| Positions recomputed for each position lost | 0.007 | 0.035 |
| Failovers away from healthy stages | 0 of 12,079 | 0 of 12,713 |

## Every kind of fault at peak

`baton chaos --preset peak --seed 813 --every 4s`, at commit 2d3f6be: 395 faults in 30 minutes, no request refused or failed, and no violation.
Memory, descriptors and goroutines were flat, and no step wasted more than one hop. 169 of 56,446 failovers were away from healthy stages.

| Fault | Count | Median | Worst |
| --- | --: | --: | --: |
| Kill | 46 | 268 ms | **653 ms** |
| Freeze | 46 | 336 ms | 886 ms |
| Drain, move, join, leave | 71 | 28–32 ms | 41 ms |
| Two neighbours; a stage and its heir | 24; 23 | 531; 309 ms | 898; 569 ms |
| A whole replica | 23 | 1,009 ms | 1,399 ms |
| A stage's network: all of it; one way; to its peers | 23 each | 347; 393; 1,532 ms | 527; 1,393; 2,812 ms |
| A directory member is killed or frozen | 47 | 27–30 ms | 42 ms |
| A gateway is killed | 23 | 367 ms | **1,781 ms** |
| A gateway is frozen, which clients notice after 2.5 s | 23 | 2,772 ms | 3,016 ms |

The two slowest kills and the three slowest freezes each came 4 s after the loss of a gateway. Resumed generations wait 1 to 4 s before they start new standbys, which is the likely cause.
The next slowest kill cost 353 ms, and the next freeze 533 ms.

## Beside other libraries

`make bench-peers`, on 16 cores, at commit a3f74a4; [its README](../bench/peers/README.md) has the method. Medians of three, with 1,000
generations. Each library has its best `GOMAXPROCS` for each figure. None of them fences, logs or rebuilds. Runs differ by about 20%.

| | baton (range) | Best library | Ratio | Goal |
| --- | --: | --: | --: | --: |
| 64 B, steps a second | 3.49M (3.03–4.19M) | 1.80M, NATS | **1.95** | 2 |
| 64 B, CPU a step | 1.09 µs (0.92–1.28) | 2.11 µs, NATS | **0.52** | 0.5 |
| 8 KiB, steps a second | 948,000 (923,000–1,026,000) | 555,000, gRPC | **1.71** | 2 |
| 8 KiB, CPU a step | 7.0 µs (6.6–7.1) | 16.4 µs, gRPC | 0.43 | 0.5 |
| One generation, time a token | 289 µs (287–291) | 344 µs, raw TCP | 0.84 | 1.25 |

These are for stages started with `RunStage`. With `StartStage` and Go's default threads, a cheap step costs two to three times as much.
[The journal](cost-of-a-step.md) has the profiles behind the misses.

A token costs 30.0 µs at position 100 and 31.9 µs at position 100,000: `GOMAXPROCS=1 go test -run - -bench StepAtPosition .`, median of five.
