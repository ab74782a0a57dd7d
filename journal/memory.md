# Memory against what is held

The aim is at most 1.3 times the model's state, the logs and the standby copies, plus 15 MB a process. `bench/memory.sh` measures it, with each shared page counted once. The 20 MB of the program's own file are resident in every process, and would break the aim by themselves if each were charged for them.

Each row is one run, on 32 stages with 1,200 streams, which is a fifth of the workload. Its three samples are spread over the time after the ramp. An idle stage takes 8 MB.

| Traffic | Held | Times that, after 15 MB a process | Each gateway | Each directory member |
| --- | --: | --- | --: | --: |
| `peak`, for 54 s | 3.5 GB | 1.07, 1.09, 1.12 | 88 MB, with 1,200 streams | 25 MB |
| `real-speed`, for 39 s | 2.3 GB | 1.18, 1.28, 1.33 | 67 MB, with 600 | 25 MB |
| The same, for 84 s | 2.5 GB | 1.27, 1.32, 1.36 | 69 MB | 26 MB |
| The same, with stages at `GOGC=10` | 2.5 GB | 1.27, 1.28, 1.29 | 68 MB | 25 MB |

So `real-speed` misses at `GOGC=25`. A stage that held 84 MB had a live heap of about 102 MB, which the collector lets grow to 128 MB. The live heap also has each binding's unfilled last blocks, blocks in the pools, 8 bytes of checksums beside each position's 192, and the links' buffers. `peak` holds 320 bytes a position and makes garbage far more slowly, so it may not have reached its ceiling in so short a run. Stages now use `GOGC=10`: [the cost of a step](cost-of-a-step.md#how-often-a-stage-collects-garbage) has what that costs.
