# One writer for many streams

**Problem.** On the `overhead` workload, gateways used 45% of the cluster's CPU. `perf` put 69% of that in the HTTP front: 40% in the write system call, and much of the rest in cache misses as a thousand goroutines woke in turn. Another 15% went to the scheduler. Formatting an event was 3%, so faster JSON would gain nothing.

| Option | Result |
| --- | --- |
| A goroutine for each stream | Gateways 5.2 to 6.5 µs a step, median 6.2. Cluster median 13.5 |
| Shared writers that never block, with the stream's goroutine as the fallback | Gateways 4.4 to 4.8 µs a step, median 4.6. Cluster median 12.1. Chosen |
| Wait a few milliseconds to fill each write | Not tried: a token must go out as soon as it exists |
| Take the socket from `net/http` and frame chunks by hand | Not tried: its layers are about a tenth of the gateway's CPU |

Five alternating runs of each, on 2027-01-05, on 16 cores of a machine whose load average was 40 to 140, so only the ratio means much. The gateways' figure is their share of CPU time over 5 s, times the run's CPU per step. The p99 wait between tokens was 16 to 36 ms before, and 15 to 37 ms after.

**What is left.** The write system call is now 47% of a gateway's CPU, about 9 µs a token. Only sharing writes can lower it. That happens by itself once a stream's next token comes before its turn in line, which is about 5 ms with 500 streams. In these runs a token took 7 to 12 ms to go round the stages, so few writes can have been shared.
