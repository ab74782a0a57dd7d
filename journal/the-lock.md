# A node's lock, and a gateway's cores

**Problem.** At full size a cold start under load collapsed, and gateways that called themselves behind had 45% of their machine idle. Every renewal took the node's one mutex to read the load, behind up to 256 requests and every link's reader. So a late gateway lost its name, dialled everything again, and made the others late. `/metrics` took that mutex six times.

## Four queues in place of a mutex

Events wait in four queues, and each turn gives every queue a millisecond (`internal/base/turns`). The goroutine that finds the lock free runs the others' events too, ticks once, lets go, and only then writes.

| Option | Outcome |
| --- | --- |
| The mutex, with one more bypass for each vital caller, as `Glance` was for `/pulse` | Not built. Each new caller would have to know of it, and frames would still wait behind 256 requests |
| Strict priority | Not built. Requests would starve behind frames, and refusals and resumes with them |
| Answer jurors' asks outside the lock | Not built. An ask shares its connection with data frames, whose reader waits for the lock anyway, and a voucher must agree with the docket. In the third queue an ask waits one turn |
| A slice for each queue (chosen) | See below |

In the simulator, 200 requests a second at 15 ms each ask for three times a gateway's time. `TestRequestsForThriceAGatewaysTimeHoldUpNoLeaseOrToken` and its two mutants give what each part gains:

| | No lease for | Worst extra wait of a running stream |
| --- | --: | --: |
| One queue | 6.8 s | 5.1 s |
| Four queues, each served to its end | 0 | 5.5 s |
| Four queues with slices | 0 | Under 0.2 s |

One tick now serves several events. To check that no promise rested on a tick after each, 4,000 random seeds ran with half of all ticks put off, and none failed. That change is not kept, since it would shift every known seed.

**Writes after the turn.** Writes to stages were 30% of what a full gateway did under its lock, and 42% in a cold start with thin batches. Frames of up to 32 KiB are now copied and written later. Any goroutine that ends a turn takes the next connection from a shared list. With a list for each turn, a goroutine that lost its core would have silenced many links while the gateway went on judging them.

**A wrong guess.** At first renewals never waited for the lock. A node that was wedged would then have kept its name for ever, which a test of the directory showed. A renewal now waits if the present turn has lasted half of what is left of the lease.

## The idle cores were not the lock's

I took the 45% for the lock. But with the queues in place a full gateway still used half of its four cores, and held its lock for half of the time. `baton gateway` set `GOMAXPROCS=2` on any machine.

`bench/workloads/full-gateway.json` gives one machine of four cores 9,000 streams through three proxies. Each row is three runs on a 32-core host, in turn with its neighbour.

| Version | 1,000 steps a second | Its cores busy | p99 extra wait, ms | Refused |
| --- | --- | --: | --- | --- |
| *On a host that withheld much of its CPU* | | | | |
| ea9b975e | 23; 46; 172 | 50% | 1,804; 494; 569 | 17,000 to 58,000 |
| The queues, and two threads | No result; 105; 264 | 52% | 1,139; 782; 333 | About 26,000 |
| Four processes with a core each | No result; 356; 479 | 98% | 6,367; 313; 177 | 0 |
| *On a quiet host* | | | | |
| ea9b975e with `GOMAXPROCS=4` | 293; 311; 323 | 74% | 178; 124; 117 | 13,000 to 18,000 |
| The queues, and four threads (chosen) | 538; 534; 541 | 87% | 57; 58; 63 | 18,000 |
| Four processes with a core each | 608; 611; 621 | 96% | 128; 109; 117 | 0 |

In the runs with no result, the referee itself stalled for a second or more, and judged streams lost. The row for ea9b975e on the quiet host gave its stages four threads too, which costs them CPU. They were 60% busy, so they were not the limit, but the row does not isolate the lock.

**One process for each core** carries 14% more, with twice the p99. It also has four times the links, heartbeats and watches: stages were 85% busy against 73%. Those grow with the number of gateways, which is what limits a fleet, so one process has up to four threads. It needs no code: raise `gateways` and `gateway_machines` in the workload.

**What four threads cost.** With spare cores, Go wakes more threads. On a busy host, a quarter of `real-speed` took 33.2 µs of CPU a step with two threads, 34.6 with four and 36.1 with eight, in one run each. `overhead` took 8.3 and 8.7, 8.9 and 9.3, and 8.7 and 8.9. Threads that follow the load would save those 4 to 7%, for a timer, two thresholds and a stop of the world at each change. That was not built.

**What stands in the way now.** At 538,000 steps a second the lock is held 86% of the time, and is a quarter of the gateway's CPU. So a fifth core would gain little. Frames from stages are 38% of that, the round over all generations 34%, and new requests 12%. The round visits every healthy stream five times a second, at about 6 µs each.

## What the simulator charges

`steer.Effort` counts the policy's work, and `internal/verify/sim/lock.go` turns that into time. Work that is not counted stays invisible, and writes are still charged under the lock.

Replays of workloads and the lock's own tests pay, and older tests do not. With all paying, three of about 220 failed at one time or another, each by the order of its events. They fail on other seeds without it too, or come close:

| Test | Its limit | Without, on other seeds | With |
| --- | --- | --- | --- |
| `TestNewStandbysDoNotHoldUpRepairs` | 1,500 ms | 1,350 to 1,579; 3 of 5 fail | 1,210 to 1,521 |
| `TestStreamsLeaveASlowOrLossyZone`, with lost packets | 1,000 ms | 216 to 1,006; 1 of 20 fails | 206 to 719, and 1,407 on its own seed |
| `TestTroubleOfTheWholeFleetEvictsNobodyAndPasses`, squeezed | 80 handovers | Up to 64 | Up to 90 |

Once those judge many seeds, `costs.ofLock` can go.

| For | Cost | From |
| --- | --: | --- |
| A visit of a generation | 5 µs | The profiles of `full-gateway` |
| A look, for each holder | 0.4 µs | A cold start's profile. `BenchmarkLevel`, with warm caches and no links, gives 0.1 to 0.2 |
| A rebuilt view, for each holder | 1 µs | A guess. `BenchmarkLevel` gives 2 with the look and the introductions that follow |
| A request, for each holder | 0.3 µs | The profiles of `full-gateway`, rounded |
| A change of the directory | 12 µs | Three times `BenchmarkLevel`'s 4, since the gateway decodes a record three times |
