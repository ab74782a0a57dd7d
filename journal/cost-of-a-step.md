# The cost of a step

**The problem.** The first version took 4.6 to 5.1 µs a step through the Go API, and 40 µs at the shape of
`real-speed`. Profiles were flat: no function had more than 13%. The costs were wake-ups and cache misses.
Figures here are single runs on 16 cores of a shared machine, good to about 25%.

## Sparse traffic: a quarter of `real-speed` on 8 cores

| Version | Extra wait p50 | Steps/s | CPU a step | Worst wait in a move |
| --- | --: | --: | --: | --: |
| a121b4f | 7.8 ms | 114,000 | 40 µs | 197 ms |
| A timerfd, lazy unbinds, smaller copies | 5.5 ms | 120,000 | 35 µs | 31 ms |
| And one thread a stage | 5.2 ms | 121,000 | 32 µs | 42 ms |

- Go's timers fire up to 1 ms late in an idle process, four times a token.
- With one thread, Go polls the network only when every goroutine waits, and `Gosched` does not count. So the
  worker waits on an expired timerfd between slices. And with only raw system calls the monitor thread sleeps,
  so the worker wakes it before a long call.
- Convoys were in from the start: outputs due close together leave together, and then stay together. A fixed
  tick would have added half a tick at every stage of every token; a convoy is joined about once.

Counting the step delay from the start of the model's call would have hidden the compute time and met more
goals. It would also have changed what the delay means, so it was not done.

On `straggler`, whose steps are dear, fifty tokens went round as one batch and each waited for all of them at every
stage: 14 to 17 ms of extra wait at the median. With a step delay, a batch now takes at most 0.5 ms, and the median is 6 ms.

## Through HTTP

`overhead` took 15.4 µs a step at a121b4f, 7.6 to 8.2 at the baseline, and 4.9 to 5.2 with [shared writers](shared-writers.md) and
the changes below. On a machine with other work I had measured 9 to 12 µs and taken the goal of 6 for missed.

## Dense traffic: 1,000 generations, 64 B

| Version | Go's default threads | One thread in every process |
| --- | --- | --- |
| Binding's hot fields together, lazy unbinds | 1.07M steps/s, 4.3 µs | 1.36M, 2.1 µs |
| New requests flushed together; one reader for all streams | 1.24M, 3.1 µs | 1.79M, 1.5 µs |
| Batches of at most 256 | 1.5 to 1.7M, 2.9 to 3.4 µs | 3.2M, 1.07 µs |
| At most 128 (chosen) | 1.9 to 2.3M, 3.1 to 3.8 µs | 5.3M, 0.99 µs |
| At most 64 | 2.0M, 4.3 µs | 5.5M, 1.13 µs |
| `RunStage`: one thread in stages, the default in the gateway | 1.9 to 3.2M, 1.6 to 2.6 µs | 4.1 to 4.3M, 1.2 µs |
| And the gateway's readers locked to their threads | 1.7 to 2.1M, 2.2 to 2.8 µs | |

I had assumed that bigger batches are always cheaper. One batch of 500 goes round the ring as a block, so
one stage works at a time and each finds its caches cold.

Spare threads triple the cost, because Go wakes another for each frame and the work moves between cores. A
library should not change that behind its caller's back, so `RunStage`, which owns its process, does, and
`StartStage` does not. The gateway's process is the user's, and keeps the default.

## Twice any library

With the default threads, the gateway still held its lock all the time, at about 1 µs a token. I took that for
a problem of the lock and of threads. It was mostly cache misses, taken one after another, and the stages had them too.

`make bench-peers` on 16 cores, as ratios to the best library. The other 16 cores were busy, and the same
program varies by 20% from one minute to the next.

| Version | 64 B, steps/s | 64 B, CPU | 8 KiB, steps/s | 8 KiB, CPU | Lone token |
| --- | --: | --: | --: | --: | --: |
| Goal | 2 | 0.5 | 2 | 0.5 | 1.25 |
| c4d63b3 | 1.65 | 1.00 | 1.65 | 0.47 | 0.78 |
| 3d46c44 | 2.39 (3.65M) | 0.50 (1.08 µs) | 1.51 (787,000) | 0.43 (8.1 µs) | 0.84 |
| 2762f4c, the same outside the simulator | 2.41 (3.45M) | 0.49 (1.13 µs) | 1.90 (842,000) | 0.43 (7.9 µs) | 0.83 |

So 64 B meets its goal for CPU with no margin, and 8 KiB misses its goal for steps. The designs below
are means of 3 to 8 alternating runs. Compare only within a row. Those that lost were sketches, and were not committed.

### 64 B

| Design | Without | With | Kept |
| --- | --- | --- | --- |
| Look at 32 messages at a time, and prefetch for all | 2.6M, 1.94 µs | 4.1M, 1.31 µs | 1d1748d |
| An open-addressed table of ids; `Data` coded by hand | 4.2M, 1.26 µs | 4.4M, 1.19 µs | 1d1748d |
| Prefetch for reading, not writing | 4.6M, 1.16 µs | 4.4M, 1.22 µs | No |
| Groups of 12 or 128; prefetch the log when its input is taken | | No change in the profile | No |
| A crowd's binds wait 0.5 ms, whatever else is flushed | 3.7M, 1.25 µs | 3.7M, 1.26 µs | No |
| They wait 2 ms | 4.6M, 1.16 µs | 4.8M, 1.11 µs | 3d46c44 |
| And batches of 256, for a cheap model | 4.8M, 1.11 µs | 3.8M, 1.01 µs | 3d46c44 |
| Batches of 192, not 256 | 3.1M, 1.23 µs | 3.6M, 1.25 µs | No |
| Batches of equal size, up to 256 | 3.8M, 1.01 µs | 4.0M, 1.06 µs | No |
| Batches of 512, not 256 | 3.3M, 1.23 µs | 2.2M, 1.32 µs | No |
| `GOGC=100` in stages | 3.6M, 1.25 µs | 3.8M, 1.22 µs | No |
| A busy reader waits in `poll`, on its own thread | 3.6M, 1.25 µs | 3.4M, 1.39 µs | No |
| One reader for all sockets, woken by Go's poller | 3.8M, 1.22 µs | 3.8M, 1.23 µs | No |
| One reader on its own thread, sockets taken out of Go's poller | 3.8M, 1.22 µs | 4.1M, 1.11 µs | No |
| One reader in its own `epoll`, and spinning 50 µs for the lock | 4.1M, 1.12 µs | 4.1M, 1.18 µs | No |
| For scale: one thread in every process | 3.8M, 1.22 µs | 4.6M, 0.91 µs | |

- A histogram of writes showed that about a third carried only binds, subscriptions or a few tokens. New requests
  were meant to be flushed together, but any token's flush took them along.
- Batches of 256 trade a fifth of the steps a second for a tenth of the CPU. They go only to a model that
  computes one within 150 µs, so no real model's tokens wait longer.
- The reader on its own thread gains 10%, but the transport would have to own its descriptors and call back, apart
  from TLS, and a thread in `epoll_wait` holds one of a gateway's two. Since one reader for all sockets gained nothing
  by itself, I did not try combining under the lock.

**The profile now.** The gateway is a quarter of the cost: 48% of it is the kernel, mostly waking threads, and 12% is waiting
for prefetches. In the stages the kernel is 32%, the model 28%, `Finish` 12%, the preview 8%, taking data 8%, and `Next` 4%.
`perf` makes a context switch dearer, so the kernel's shares are too high.

### 8 KiB

The two middle stages are about 88% busy, and set the rate. In them, sending is 30%, the model 21% (mostly
its write to the log, which is never in the cache), receiving 14%, checksums 7%, the copy from the frame 6.5% and the copy to
the outbox 5%. Raw TCP has only the sending and receiving, and does 1.4M steps/s.

| Design | Without | With | Kept |
| --- | --- | --- | --- |
| The preview, the table and the coding above | 760,000, 9.1 µs | 720,000, 9.0 µs | |
| CRC-32C folded with AVX-512: 208 ns, not 319; 7% of a middle stage, not 11% | 957,000, 7.1 µs | 952,000, 6.8 µs | No; it is badde87 |
| The same, in two later pairs of runs | 824,000, 7.9 µs | 922,000, 7.2 µs | |
| Half the acknowledgements, an eighth of the credits | 952,000, 6.8 µs | 955,000, 6.9 µs | No |
| And batches of 480 KiB, not 256 | 955,000, 6.9 µs | 864,000, 7.1 µs | No |
| Or of 960 KiB | 955,000, 6.9 µs | 916,000, 6.8 µs | No |
| Batches of 128 KiB | 720,000, 9.0 µs | 580,000, 11.5 µs | No |
| Prefetch all of the log's next record | 789,000, 8.3 µs | 789,000, 8.2 µs | No |
| Blocks staggered against aliasing in the TLB | 853,000, 7.7 µs | 852,000, 7.7 µs | No |
| Huge pages for logs | 730,000, 8.5 µs | 190,000 to 590,000 | No |
| Two threads a stage | 889,000, 7.6 µs | 635,000, 14.2 µs | No |

The folded checksum was in both full runs above, and was then taken out. It gained 0 to 12%, met no goal that is missed without it, and was our own assembly in place of the standard library.

**What is left.** Only baton's own two copies can go. The model could read its input in the frame, and the socket
could be written from the log. Each needs the transport to lend buffers, and together they are worth at most 12%.

Two of over 100 runs at 8 KiB ended early while the machine was overloaded, and their output was lost. When four ran
at once, one ended because a request was refused for too much uncopied state, so that is the likely cause.

### Elsewhere

Three alternating pairs, before 1d1748d and at 3d46c44:

| Workload | Before | After |
| --- | --- | --- |
| `overhead` on 16 cores, the rest of the machine busy | 8.1 to 8.8 µs | 5.7 to 6.9 µs |
| A quarter of `real-speed` on 8 cores, CPU a step | 26.7, 31.5, 31.8 µs | 28.0, 30.0, 29.8 µs |
| Its p99 extra wait | 11.6, 15.0, 14.1 ms | 12.9, 13.4, 12.5 ms |

Sparse traffic gains little. It is the model (30%), writes to clients (13%) and wake-ups.

## How often a stage collects garbage

| `GOGC` | Memory in `real-speed`, 13, 26 and 39 s after the ramp (goal 1.3) | CPU a 64 B step, four runs in turn |
| --: | --- | --: |
| 25 | 1.23, 1.30, 1.34 times what is held | 1.14 to 1.29 µs |
| 10 (chosen) | 1.20, 1.25, 1.26 | 1.07 to 1.25 µs |

The price is in the tail at saturation: a token's p99 went from 2.6–2.9 ms to 3.4–4.2 ms.

## Dearer than the release

After copies were paced by their own delay, `overhead` cost 16% more a step than at 3aab045, and a fifth of `real-speed` 9% more.
Four versions ran side by side on a 32-core guest that ran nothing else, with 8 cores each and changing places. These are means in µs a step.

| Version | `overhead`, 12 runs | A fifth of `real-speed`, no faults, 6 runs |
| --- | --: | --: |
| 3aab045 | 6.57 | 29.1 |
| 14a4639 | 7.62 | 31.6 |
| The first four changes below | 7.18 | 30.4 |
| And the next two, which prefetch | 6.94 | 29.9 |

A single change is lost in the noise of such runs, so each is given by its share of a `perf` profile, from one or two runs on a busy machine.
"Fleet" is four stages with a core each, 1,400 rounds of work, 1 KiB of state and 256 B of activations.

| Change | Measured in | Before | After | Kept |
| --- | --- | --: | --: | --- |
| Ask for lost packets by a raw system call | A gateway's monitor thread, `real-speed` | 13.6% | 5.7% | Yes |
| Weigh the backlog without a view of each binding | A stage, `overhead` | 1.6% | 0.6% | Yes |
| Know a block by its first byte | Finding a record, `overhead` | 7.4% | 5.2% | Yes |
| Reuse the store's surplus buffers, and allocate no `Copy` | Allocating and marking, fleet | 4.5% | 0.2% | Yes |
| Prefetch when a job is filled, and the feeds too | `take`, `workOf` and `canServe`, `overhead` | 5.3% | 1.2% | Yes, though prefetching itself rose from 5.5% to 10% |
| Prefetch what has waited out the step delay | Releasing it, `real-speed` | 3.7% | 2.5% | Yes |
| Prefetch for an arriving copy; weak pointers only for surplus buffers | Copies, `overhead` | 17.4% | 13.7% | Yes |
| Prefetch for exports and imports too | The same | 13.6 to 16.1% | 12.9% | No: prefetching rose by as much |
| Look up all of a frame's bindings before fetching any | The preview, `overhead` | 13.0% | 13.8% | No |
| Ask a thread's CPU clock before reading its `schedstat` | Reading CPU times, `real-speed` | 2.3% | 1.9% | No: too little for the code |

Reading the code had suggested other causes: `math.Exp` and `resize` in every call, `giveBackSpace` in every tick, and a map in `surveyHeat`. None was among the profiles' leading entries.

**What is left in `overhead` is protection.** In 4 s a stage of the release sent about 1,300 copies of 85 positions, although it was allowed a lag of 28.
Now the allowance is 13 and is kept, which takes 24,000 copies of 10 positions. Copies are 14% of a stage, and were about 5%.
A quarter of such a stage is the fake model's own cache misses on an earlier position, which were left alone.

So the release's cost is not regained. With all the changes, side by side as above, in means of eight runs:

| Version | `overhead`, µs a step | Kept |
| --- | --: | --- |
| 3aab045 | 7.57 | |
| 06d7028, whose allowance fits half of the rebuild budget | 8.09 | Yes |
| The whole budget | 7.82 | No: its price in a failover was not measured |
| Four times the budget | 7.47 | No: the same |

The whole of `real-speed`, alone on 32 cores, cost 33.9 to 35.2 µs a step in three runs, and the release 34.0 and 35.2 in two. Its third broke a promise while the host took a sixth of the guest's time.

**On the fleet's traffic** a stage now spends 90% of its time in the model, against 81% before and 89% in the release. The rest is sends (2.1%), polling (1.2%),
receiving (0.6%), the store's file (0.6%) and many smaller things. So the layer can give at most a tenth more steps there.
Those shares are from one profile each. With gateways and directory counted, four runs side by side cost 553 to 565 µs a step, against 539 to 544 in the release.
