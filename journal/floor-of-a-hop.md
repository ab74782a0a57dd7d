# How near the runtime is to the floor at a real chat speed

**Problem.** At 20 tokens a second a step costs about 28 µs, and the goal is 0.65 of that. How much is the runtime's and the transport's to give?

All runs are a quarter of `real-speed` (40 stages, 2 gateways, 1,500 streams, no faults) on 10 cores of a shared machine whose load average was 20 to 80. Whole runs of one program ranged from 27 to 37 µs a step, so the evidence is shares of `perf` samples.

Stages took 1.9 cores, gateways 0.8 and the directory 0.3. In the stages:

| Part | Share | Could go |
| --- | --: | --- |
| The model | 51% | No |
| The protocol | 18% | Not looked into |
| Sleeping and waking | 10% | Only with fewer messages |
| Sending | 8% | Only with fewer messages |
| Receiving | 4% | The read that finds nothing |
| Go's scheduler, and the node's turn | 4% | Part |
| The timerfd and the clock | 2.2% | About half |
| Garbage collection | 1.9% | Most, for more memory |
| Lease renewals and the monitor thread | 1.3% | No |

## The floor

With a step delay, a batch needs two wake-ups and five system calls at each stage: wait, receive, set the timer, wait, send. A stage made about 8.6 calls for each send, 3 of them readings of the clock, and woke once for 11 steps.

A ring of 12 processes on one core passed 1 KiB round with a timer at each hop. With those five calls in a bare loop, a hop took 65 to 72 µs of CPU (three runs). With baton's transport, alarm, clock and three goroutines, it took 77 to 92 µs (four runs). So the runtime is about a fifth above the floor. That is under 1 µs a step, of the 10 that the goal needs.

## What was tried

| Change | Gain by itself | Kept |
| --- | --- | --- |
| Raw system calls for the gateway's writes to clients | Its monitor thread fell from 13.3% of its CPU to 2.0%, about 3% of a step | Yes, as package `rawio` |
| One thread in a gateway, not two | About 10% of a gateway's CPU, in two pairs of runs | No: parsing a long prompt would then delay permits |
| Two threads, or one, in directory members | With 168 idle nodes, 0.52 cores became 0.47, or 0.39 | No: under 1% of a step |
| A convoy may wait half the step delay, not a quarter | None in the profile | No |
| `SCHED_BATCH` for stages | None in the profile, with cores to spare. Not tried on a crowded core | No |

Dropping the timerfd's reads, the empty read of a socket and half of the clock's readings would gain about 1% of a step together, by the shares above. They were not built.

What remains is the number of messages. At one stage, about 30% of sends went to peers other than its two busiest, and 43% were under 150 bytes.
