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

The last was dropped, since it would let an older disk pass for good. The heartbeat became 80 ms, which leaves a stalled leader 160 ms before an election. A Go timer went back into the holder for 0.03 cores: with none, the monitor thread sleeps for 30 s, and a model that spins would stop the renewals.

| Version | Members | Gateways | Stages | All |
| --- | --: | --: | --: | --: |
| The first release | 0.47 | 0.04 | 0.25 | 0.75 |
| The changes above, and only the leader reaps | 0.25 | 0.03 | 0.12 | 0.40 |
| No pings to size gRPC's window, and database commits every 2 s | 0.22 | 0.03 | 0.12 | 0.37 |

So the goal is missed. One thread for each member saved 0.05 more, but 10,000 holders need over a core. Renewing less often would save the most, but a holder with half of its lease left counts as draining. A healthy one now keeps 1.5 s of 2.

Renewing together hurt at 10,000 holders: one of two runs interrupted 8,555 leases when the leader was killed. A holder whose renewal takes over 160 ms now spreads out for a minute. The next run kept at least 1.0 s, against 0.6 s before any change.

The reaper now always dies with the leader, and the next one counts from the start. A name whose holder dies at that moment is freed about 3 s after its lease, as it was whenever the reaper on duty died.

## The next limit

etcd applies writes on one thread, at about 18 µs a renewal, so the ceiling is about 20,000 holders, or 12,000 with room to catch up. One write for each batch would pass it. That is designed, not built:

1. A relay commits one key that lists the holders it has heard from. It answers each only after it has checked, in its own copy of the store, that the holder's heartbeat is not marked.
2. To end a lease, the reaper marks the heartbeat and reads the lists up to that mark, in one transaction. If none names the holder within its lease, it deletes the name, guarded by the mark's revision.
3. A holder that finds itself marked renews with a guarded write, which clears the mark.

The reaper sees a renewal before the mark, and one after it defeats the delete, so the lease is as strong as now.
