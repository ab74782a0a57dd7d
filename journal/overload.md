# Failover storms on a starved machine

**The problem.** The first version that ran end to end (a121b4f) kept its promises on small clusters and
collapsed on `peak`, `herd`, `real-speed` and `churn-1000`, on an otherwise idle 32-core machine:
3,063 failed requests on `peak`, 25,488 on `churn-1000`. No token was wrong. It began before any fault.
During the ramp, prompts take nearly every core. Heartbeats came late, healthy holders lost their work,
the rebuilds and new copies took more CPU, and it never recovered. Nothing was refused.

**Wrong guesses.**

- *A liveness bug*, because streams made no progress for 30 s. Dumping the routes of stalled generations
  showed healthy bindings behind rebuilds, and handovers whose ten hops took 150 ms each.
- *Page faults.* Memory that the guest has never touched costs 14 µs a page here, or 280 MB/s a core. That
  slows a newcomer, but it scales with cores. Huge pages gave no gain, and stalls of 17 to 107 ms.

**What fixed it**, measured on a quarter of `churn-1000`'s fleet on 8 cores, with its ramp halved and all
of its faults. Single runs, on a machine with other work:

| Version | Worst extra wait | p99 |
| --- | --: | --: |
| Fewer wake-ups, and permits that follow the fleet's jitter (fc211d7) | 11,872 ms; 9,098 ms on a quiet machine | 164 ms |
| The owner doubts itself when many are late; suspicion moves no homes; stages at nice 10 (quiet machine) | 2,770 ms | 579 ms |
| No optional moves above 75 ms of jitter; nice 5 and 0.5 ms scheduler slices | 2,284 ms | 127 ms |
| Nice 0 and 0.5 ms slices | 1,010 and 1,841 ms | 162 and 91 ms |
| Neither, and moves paced (49d9000) | 759 ms | 72 ms |

Niceness (in 1dc0936) seemed the obvious cure, since one gateway serves hundreds of stages and got an equal share.
At full `real-speed` it made stages wait 136 µs for a core instead of 83, and raised p99 from 12.3 to 15.1 ms.
Short slices cut that wait to 52 µs and changed little else. Both were dropped.

Admission also counts waiting prompts now, each for at most half a second, so that a few very long prompts are
accepted and a crowd of ordinary ones is not.

## A gateway that falls behind

With a quarter of its host's time taken by others, `churn-1000` collapsed again. A quarter of it on 4 cores, about half of what its ramp needs,
does the same. The gateway gets the same share of the machine as each of 250 stages. Tokens wait for it, but reports and requests for
proofs keep coming, and each cost a write. Once it reads a link 2 s late, its proofs have run out when they arrive.

| Version | Runs | With failed requests | Worst extra wait |
| --- | --: | --: | --: |
| cbee5f1 | 5 | 3, with 18 to 1,852 each | 18 to 30 s |
| Stages also free the state of a gateway that has given no permit for 7 s (d1a1040) | 2 | 2, with 1,490 and 1,584 | 29 s |
| They do so only if it claims no lease; a run of small frames gets one answer; requests for proofs back off | 8 | 0 | 3 to 23 s |
| And gateways and members in sessions of their own, so that Linux gives each the share of all the stages | 1 | 1, with 1,215 | 44 s |

Runs differ so much that my first bisection blamed the wrong commit, which had only had the busiest cores. The 5 s promise failed in all of
these runs.

## A turn for each frame

On a slower host, the same quarter collapsed outright, with 2,500 clients for 50 s. Stages reported a lag of 1 ms, while the gateway's round trips
grew to seconds and it went on accepting 130 requests a second. A profile was flat. Runs are side by side in pairs, with three seeds.

| Version | 4 cores: failed requests | Worst extra wait, s | 6 cores: worst extra wait, s | Refused |
| --- | --: | --: | --: | --: |
| 6de04d1 | 1,816; 2,579; 2,266 | 29; 29; 29 | 10.8; 10.2; 10.5 | 0 |
| It refuses work while its links queue (15d9d73) | 0; 0; 60 | 28; 15; 29 | 2.7; 7.2; 2.7 | 9,000–11,000 |
| And takes a run of frames in one turn of the lock (45eefcf) | 0; 0; 0 | 6.0; 4.6; 5.8 | 1.5; 2.5; 2.2 | 8,000–10,000 |
| That, with no refusals | 490; 501; 0 | 46; 42; 25 | 4.7; 3.2; 4.4 | 0–52 |
| That, refusing from 200 ms and down to 60 ms | 0; 0; 0 | 16; 17; 10 | 2.6; 3.3; 3.2 | 3,000–4,000 |
| That, refusing from 250 ms, not 100, and down to 15 ms (chosen) | 0; 0; 0 | 4.0; 8.2; 8.5 | 3.3; 2.2; 2.2 | 3,000–13,000 |

Both changes are needed. The clue to the second was that the slowest tenth of the links were read ten times later than the median. Go's mutex hands over
in order once waiters starve, so each reader got one frame a round, and a link that brought more than that queued for ever.
The threshold is 250 ms because a second series at 100 ms did about as well (8.6; 5.2; 4.0 s), and a needless refusal is a loss too.
On 4 cores most requests are refused, and the 5 s promise is still missed in most runs.

Tried in between, and not committed:

- *The lateness of the gateway's own timer* as the signal, so that a jittery network would not look the same. It read 100 to 300 ms while links queued for
  1.5 s, and was worse than round trips in all three pairs.
- *Waiting eight times the queue before blaming a holder.* I thought that false evictions fed the collapse. No gain that could be told from noise.

The same logs showed 493 suspicions and 2,600 new rebuilds within a second, after one hiccup. An owner that doubts itself started no spares at
the first suspicion, but its regular round did. It no longer does: 342 spares became none in the simulator. Under lasting overload that changed nothing.

**The lesson.** Every reaction to lateness is load: a spare, a new link, a copy, a move home. Each needed a
reason to hold back when lateness is general.

## On a busy host

The same code meets or misses goals with the host that its guest shares. Every run below kept the promises, except where it says so.

| Commit | Workload | On a busy host | Goal |
| --- | --- | --- | --: |
| d67a639, three seeds | `peak`: worst wait; the baseline's, in turn | 430, 412, 372; 503, 329, 419 ms | 1,000 |
| | `peak`: a join; first token, p99 | Once 109 ms; 1,367, 2,376, 2,616 ms | 50; 2,000 |
| | `overhead`; the baseline's, in turn | 10.1, 9.9, 7.6; 14.3, 13.3, 13.2 µs | 6 |
| | `wide` | 426, 568, 587 ms | 500 |
| About d67a639 | `churn-1000` with `BATON_AUDIT`, which adds a sixth to its CPU | 3.8 s, and three wasted hops for one step | 1,000; 1 |
| About 1dacdb8, four runs | `churn-1000`: p99; worst | 164, 233, 297, 300; 945, 1,528, 1,591, 2,167 ms. 1,300 to 6,600 refusals | 50; 1,000 |
| 6de04d1, three runs | The same | 84; 970 ms once. Twice it **broke** the 5 s promise, with 16 and 29 s | |

In those last runs 130 to 180 threads waited for a core, and the gateways spent most of their four cores on heartbeats. That cost follows the number of processes, and not the load, so refusing work does not lower it.

On a quieter host, d154d00 and the baseline in turn gave 348, 341, 341 against 538, 462, 488 ms on `peak`, and 5.2, 4.2, 4.8 against 10.7, 8.1, 8.0 µs on `overhead`.
