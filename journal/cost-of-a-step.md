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

**What is left.** With the default, the gateway holds its lock all the time, at about 1 µs a token, most of it
cache misses in `takeTokens`, `emit` and the stream. Next: give each link's generations their own owner and
lock, or read all links from one pinned thread with its own epoll.
