# The idle cost of leases

An idle `baton up` with 160 stages, 2 gateways and 3 members should take under 0.25 cores. A profile showed almost no work, only wake-ups. A renewal cost its holder 0.6 to 0.9 ms, and each Go timer and ordinary system call also woke the runtime's monitor thread. In the members, that thread and the scheduler were 44% of what remained after the changes.

Figures are cores over 10 s, from `/proc/PID/task/*/schedstat`, one run each, on a shared machine at a load average of 20 to 65. The rows of one table ran at the same time, and each adds to the one above.

| Change | Members | Gateways | Stages |
| --- | --: | --: | --: |
| Members on two threads | 0.44 | 0.05 | 0.26 |
| Holders wake by a timerfd, and use raw socket calls | 0.44 | 0.05 | 0.13 |
| Holders renew at the same wall-clock instant | 0.34 | 0.04 | 0.09 |
| The reaper writes every 400 ms, not 160 | 0.30 | 0.05 | 0.09 |
| Raft's heartbeat every 100 ms, not 50 | 0.27 | 0.04 | 0.09 |
| Members poll each other every 2 s, not 0.5 | 0.25 | 0.04 | 0.09 |

The last was dropped, since it would let an older disk pass for good. The heartbeat became 80 ms, and later went back to 50. A Go timer went back into the holder for 0.03 cores: with none, the monitor thread sleeps for 30 s, and a model that spins would stop the renewals.

| Version | Members | Gateways | Stages | All |
| --- | --: | --: | --: | --: |
| The first release | 0.47 | 0.04 | 0.25 | 0.75 |
| The changes above, and only the leader reaps | 0.25 | 0.03 | 0.12 | 0.40 |
| No pings to size gRPC's window, and database commits every 2 s | 0.22 | 0.03 | 0.12 | 0.37 |

That missed the goal. One thread for each member saved 0.05 more, but 10,000 holders need over a core. Renewing less often would save the most, but a holder with half of its lease left counts as draining. A healthy one now keeps 1.5 s of 2.

Renewing together hurt at 10,000 holders: one of two runs interrupted 8,555 leases when the leader was killed. A holder whose renewal takes over 160 ms now spreads out for a minute. The next run kept at least 1.0 s, against 0.6 s before any change.

The reaper now always dies with the leader, and the next one counts from the start. A name whose holder dies at that moment is freed about 3 s after its lease, as it was whenever the reaper on duty died.

## A second look

Stages have no watch; only gateways do. An idle stage woke 18 times a second, and needs five: an alarm and a reply for each renewal. The rest came from a look at its disk and a listing of its threads every second, and from the monitor thread, which any ordinary system call wakes and which then polls every 20 µs until the process is idle. In members that thread was a quarter of the CPU.

Cores over 10 s, with all processes on four cores of a shared machine at a load average of 35 to 55. The same program varied from 0.32 to 0.54 between runs, so only figures of one table compare. These ran side by side, and are means of two readings:

| Change, each on top of the last | Members | Stages | Wake-ups a second, all |
| --- | --: | --: | --: |
| None | 0.26 | 0.18 | 10,300 |
| 2 ms of timer slack in members. No looks at the disk or threads in an idle stage | 0.20 | 0.14 | 6,400 |
| Members read clients with raw calls. The holder's Go timer falls between renewals | 0.20 | 0.13 | 5,400 |

The slack became 5 ms, since 8 ms saved about 0.02 more. A process can set it for the monitor thread only if it is built without cgo, as releases are, or has `CAP_SYS_NICE`.

Under churn, stages were killed and restarted 2.5 times a second, which is five changes. Each newcomer asked for its name every 50 ms, with a write. Asking with a read took the members from 0.38 to 0.27, in runs where the old program took 0.54 both times. One run each; those of 160 stages ran side by side:

| Stages | Churn | Version | Members | Gateways | Stages | All |
| --: | --- | --- | --: | --: | --: | --: |
| 160 | No | Before | 0.16 | 0.02 | 0.14 | 0.32 |
| 160 | No | After | 0.10 | 0.02 | 0.09 | 0.22 |
| 160 | Yes | Before | 0.54 | 0.08 | 0.14 | 0.76 |
| 160 | Yes | After | 0.27 | 0.08 | 0.10 | 0.45 |
| 1,000 | No | Before | 0.58 | 0.04 | 0.96 | 1.57 |
| 1,000 | No | After | 0.32 | 0.03 | 0.56 | 0.91 |
| 1,000 | Yes | Before | 0.81 | 0.14 | 1.04 | 1.99 |
| 1,000 | Yes | After | 0.47 | 0.13 | 0.65 | 1.25 |

Three later readings, side by side at a load average of about 24, gave 0.30 to 0.32 against 0.48 to 0.51 before. So idle CPU fell by about a third, and the goal is still missed: at that ratio, the 0.6 of 20 machines would be about 0.4, which was not measured. The members' load still follows processes, at 0.26 cores for every 1,000 where it was 0.50.

| Not taken | Why |
| --- | --- |
| One process renews for its machine (not built) | Each neighbour must still wake to show that it lives, and again to get its proof, so stages save nothing. Holders' sockets are about an eighth of the members' profile, and that would only move to the neighbour, whose death or freeze needs a second path |
| Renew less often when idle | With `--lease 5s`, which renews every 800 ms, all took 0.25 cores against about 0.32. With a lease of 2 s, that would take 400 ms from what a process has for an election or a pause |
| Renewals within 1 ms of each other, not 40 | No gain beyond the noise |
| Raft's heartbeat every 75 ms | The same |
| One thread for each member | About 0.02 cores, and it halves what a member can carry |

What is left in a stage is mostly the kernel's cost of five wake-ups, and 14% for reading its threads' run-queue times at each renewal.

At 1,000 stages, a change costs an idle gateway about 10 ms of CPU. Applying it to the view is 0.9 ms, under the node's lock; the largest part after the scheduler is dialling the dead stage.

## The next limit

etcd applies writes on one thread, at about 18 µs a renewal, so the ceiling is about 20,000 holders, or 12,000 with room to catch up. One write for each batch would pass it. That is designed, not built:

1. A relay commits one key that lists the holders it has heard from. It answers each only after it has checked, in its own copy of the store, that the holder's heartbeat is not marked.
2. To end a lease, the reaper marks the heartbeat and reads the lists up to that mark, in one transaction. If none names the holder within its lease, it deletes the name, guarded by the mark's revision.
3. A holder that finds itself marked renews with a guarded write, which clears the mark.

The reaper sees a renewal before the mark, and one after it defeats the delete, so the lease is as strong as now.
