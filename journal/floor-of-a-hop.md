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

## The wait at the end of a run, and the size of a convoy

`real-speed` had a worst wait of 300 to 600 ms outside its faults. It came when all clients hang up together: each cancel wrote to four stages under the gateway's lock.
Cancels are now batched, as new requests are. On 14 replicas the worst wait fell from 219 and 251 ms to between 43 and 94.

Larger convoys save nothing more. With about 140 tokens in each, CPU a step stayed within the noise, and each token waited 0.7 ms at every stage for the rest of its convoy.
So a convoy now has at most 48. On 32 cores, three runs each in turn:

| Version | Steps/s | CPU a step, µs | Memory, GiB | Worst extra wait, ms |
| --- | --- | --- | --- | --- |
| 24fc50b | 459,000; 482,000; 482,000 | 34.5; 31.0; 31.2 | 17.7 | 218; 137; 124 |
| 03c7234 | 488,000; 489,000; 490,000 | 30.9; 30.8; 30.0 | 11.9 | 140; 149; 135 |

The goal of 0.65 would leave 20 µs. The model is 31% of all samples, and the one write to a client for each token is 10%, which together are 13 µs. Sending between
processes is 9%, waiting and waking 9%, and the rest is spread thinly. Most of a stage's 300 wake-ups a second are not for tokens, but for prompts, copies and heartbeats.

Collecting a small heap after 6 MB of garbage, not 12, did not lower the memory of `peak` (14.9 and 15.2 GiB), and was taken back.
