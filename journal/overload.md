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

Runs differ so much that my first bisection blamed the wrong commit, which had only had the busiest cores. The 5 s promise fails in all of
these runs: it rests on stages and gateways having the CPU that the load needs, and admission sees only the model's share of that.

**The lesson.** Every reaction to lateness is load: a spare, a new link, a copy, a move home. Each needed a
reason to hold back when lateness is general.
