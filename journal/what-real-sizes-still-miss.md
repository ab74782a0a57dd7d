# What real sizes still miss

Each figure is one run on 32 quiet cores, with a new seed and a shortened workload, unless it says otherwise. [Later figures](real-sizes-goal-by-goal.md) have three seeds.

## `real-bytes`: two goals that pull against each other

A call takes 50 ms, and 31 µs for each position, which is the fake model's hashing. The holder adds 10 ms to a full call, to gather its inputs and store its outputs. The goals were set for calls of 50 ms.

- **First tokens.** The p99 prompt has 15,300 positions. With whole calls and no token in its way, it needs (7.5 + 3) × 123 ms, which is 1.3 s of the 1.5 allowed.
- **Tokens.** One that travels with a prompt waits for a call of about 105 ms at each stage, and then shares one. A fault's worst wait is hardly more than that: bystanders' p99 is 390 ms.

So a smaller slice can only buy one goal with the other.

| The slice that joins tokens | Extra wait p99, ms | First token p99 | Kill | Freeze | Move |
| --- | --: | --: | --: | --: | --: |
| The goals | 300 | 1,500 | 450 | 600 | 400 |
| **Whole** | **427** | **1,813** | **544** | 444 | **538** |
| Its time and the tokens' wait are at most 80 ms | **331** | **1,901** | 360 | 321 | 357 |
| That, only after a call of prompts alone | **375** | **1,823** | 414 | 389 | 375 |
| That, with 50 ms | **364** | **2,367** | 400 | 397 | **429** |

The second row looks best here, where devices are 40% full. But on a full device every token has waited a whole call, so by arithmetic prompts would get 23% of its time and not 50%. The third would cost a full device with few streams up to 18%.

Commit 76900dac has the third row for a prompt that has no other behind it, which costs a full device nothing. Over six simulated seeds it took the p99 wait from 526 to 485 ms, raised the first token's from 2,267 to 2,400, and left faults no cheaper. It was taken out. What would help both goals is to gather and store beside the device's next call, which is worth at most a tenth.

## `real-speed`: streams with no copy

| Steps a second | Extra wait p99, ms | First token p99 | Two kills | Drain | Move |
| --: | --: | --: | --: | --: | --: |
| **476,700** of 480,000 | 22 of 25 | 112 of 250 | **194; 152** of 100 | 45 of 50 | **56** of 50 |

The referee took 5.5 of the cores. In each kill, half of the 164 streams had no copy, which is the price of [removing the cliff](copies-at-the-networks-rate.md). After the first, all heirs had their orders within 28 ms, and the four last to finish had no copy. They took 112 to 169 ms for 1,200 to 8,600 positions, far more than computing those takes. So the budget of 50 ms counts the wrong thing. The likely cause is that all 85 read from one process, over 39 new links. A trace of that on a busy host showed only waits for cores, so it is not confirmed.

## `large-copy`: new pages

| Threads of a stage | Until 1 GB has a copy again, s | The receiver's CPU |
| --- | --: | --- |
| One, beside a profiler | **2.57** | One full core |
| Two | 1.95 | 0.9 cores |
| Two, with no delay on the cable | 1.97 | 0.9 cores |

Nothing is sent for the first 0.4 s, in which the process exits and its heir makes a first call. With two threads the copy then goes at 750 MB/s, and the sender uses 1.5 cores. With one, page faults are 37% of both ends' CPU. The receiver pays them twice, since a long copy also stays in the store, so that a failed import loses nothing.

A stage has two threads where there are two cores for each stage of a replica. This workload's machines have one, and [two threads there](level-standbys.md) made `large-prompts` worse.

## `large-prompts` and the cost of a byte

Its power loss cost 589 and **938** ms, of 800. The median token there waits 240 ms with no fault, and the slowest 1% over 400. Nothing was changed for it, or for [the bytes that a core moves](cost-of-a-byte.md).

## New seeds on a busy host

These ran on 15de891f, two or three side by side, on a host that had other work and whose memory had not been touched. All but the last two have delay on the cables.

| | Goal | Measured |
| --- | --- | --- |
| `second-loss`, ms | 600 | 153; 166; 102 |
| `nearly-full`, ms. No interactive request was refused | 1,000 | 707; 626 |
| `shared-prefix`, with no refusal: a kill, ms | 500 | 301 |
| A kill in a prompt of 130,000: the first stage; the last, s | 1.1 | **1.26**; 0.04 |
| `large-copy` with two threads, s | 2 | **2.28** |
| A lone prefill with its copy, against one with none | 1.15 | **1.55**; 1.01; **1.86** |
| The same, of 7200ea92 | | **1.37; 1.51** |
| 40 KiB activations and 1 KiB of state: a kill; a freeze; a replica, ms | | 172; 362; 325 |
| A prompt of a million positions, with a stage killed in it and a replica after it | | The first token took 13.7 s, and no token waited over 108 ms |

The lone prefill fills 4 GB of new pages, so it depends on what else its cores do. It has not been run on quiet cores since 10bb6c4f. Thin cables were only simulated.

The run with 40 KiB was also played at the lowest priority, under a load of 125. Its stages then fell silent for up to 1.1 s at a time, and one stream waited 6.3 s.
