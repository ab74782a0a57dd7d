# What baton assumes about other systems

Our own tests share our beliefs, so each belief below was read against the other system's source or manual. Versions: etcd 3.7.4, Go 1.26.8, Linux man-pages 6.03, chrony 4.3, openai-node 6.49.0, openai-go 3.111.0.

## etcd

Paths are in `go.etcd.io/etcd/server/v3`.

| Assumption | Source | Verdict |
| --- | --- | --- |
| A transaction that only reads is confirmed by a quorum | `EtcdServer.Txn`, `IsTxnSerializable` | Holds. One with no operations would not be, and we send none |
| A guard on the value of a missing key fails; one on its revision sees 0 | `applyCompare` | Holds, so a wipe fails every guard of the old era |
| A reply's revision is that of its writes, or else the store's | `txn` in `etcdserver/txn/txn.go` | Holds |
| 100 nested deletes fit the limit of 128 operations | `checkTxnRequest` | Holds. Levels add up: 1 + 100 + 2 |
| A relay may commit 1,024 renewals at once | `api/v3rpc/key.go`, `EtcdServer.Txn` | Holds only because the limit is checked in the gRPC layer, which relays bypass |
| A watch reports progress only once it has sent all before it | `progressIfSync` | Holds |
| A watch from a compacted revision is cancelled, not short of events | etcd issues 18089 and 19179 | Some releases dropped a delete at exactly the compacted revision. We watch from a listing just made, and compact only older history |
| Pings every 10 s are allowed | `DefaultGRPCKeepAliveMinTime`, 5 s | Holds |
| A write that a failed leader lost is answered in the end, so a claim may back off while a try is open | `ServerConfig.ReqTimeout` | Holds: after 5 s and two election timeouts |
| A write to a member with no leader waits for one | `propc` in raft's `node.go` | Holds |
| Compacting is harmless to others | `checkRange`: one first revision for the whole store | **Fault, fixed** |
| A restored backup is noticed before it grants anything | etcd issue 16028, "Restoring etcd without breaking API guarantees"; our test | **Fault, fixed** for embedded members |
| A try that is applied late is harmless | Our test, which replays one | **Fault, fixed** |

**Compaction.** We compacted an operator's whole store to five minutes. Never compacting is no safer: etcd's default retention is 0, which is off (`embed/config.go`), and its quota is 2 GiB (`storage/quota.go`), so renewals would fill it for everyone. A flag would leave one of the two defaults wrong. Now the reaper compacts only a store with no key outside its prefix. Otherwise it checks that someone else does, and logs an error if not.

**A backup restored to all members.** In the test, epoch 10 was granted after epoch 18, which had 5.6 s left. No member can tell that every disk is old, but any client that saw the lost history can. So members that resume from disk now grant nothing for one lease. The price is that claims wait one lease after most members restart; renewals do not. Marking the data folder by its inode would have missed disk snapshots. Links now check the instance as well as the epoch, for the cases that remain (see [the limits](../docs/limits.md#the-directory)).

**A long lease, cut off during a wipe.** In the test, its name was granted 3.95 s early. A wiped store cannot know the lease, but every gateway that could route to the holder has watched its record. Records now carry their lease, and a watch that finds a new incarnation extends the quiet time to the longest that it knew.

**A late claim.** A claim is sent to a second member when the first is slow. One try could be refused and the other applied just after the name came free, for a lease that nobody renewed. A newcomer then found its own instance holding the name, and asked it to drain. That would explain a move that once failed with "the node has left the cluster", though that run left no proof. Now a waiting claim looks before it writes, and a newcomer never drains itself. The first guess, a lost temporary lease, gives other errors but was a bug too: reclaiming the temporary name could displace the public one.

**Two founders** are not a fault. A member that starts in the moment between another's decision to found and its election founds too. Neither serves until it has `votersToServe` voters, two such sets cannot be disjoint, and one founder joins the other. `TestTwoFoundersEndInOneDirectory` produced two founders in 6 runs of 6, and one directory each time.

## Sockets

| Assumption | Source | Verdict |
| --- | --- | --- |
| A process that ends closes a silent connection with FIN | `_exit(2)`; `tcp_close` in Linux's `net/ipv4/tcp.c` | Holds. Unread bytes would make it a reset, and a watcher sends none after the acknowledgement |
| A close with zero linger is a reset, so it vouches for nothing | `tcp_close` | Holds, and on macOS by `tcp_disconnect` in XNU's `tcp_usrreq.c` |
| The poller is edge-triggered, so a reader must ask the kernel before it waits | `runtime/netpoll_epoll.go`, `poll.FD.RawRead` | Holds |
| `KeepAlive` is the silence before the first probe | `net/tcpsock.go` | Holds |
| `TCP_USER_TIMEOUT` and keepalives end a connection on a broken path, and not one to a frozen process | `tcp_keepalive_timer` in Linux's `net/ipv4/tcp_timer.c`; our tests | Holds. The timeout overrides the count of probes, so one lost probe costs a directory client a new connection |
| On macOS, `TCP_RXT_CONNDROPTIME` is in seconds | XNU's `tcp_usrreq.c` | Holds. Not run |
| gRPC leaves a dialer's socket options alone | `SetTCPUserTimeout` in grpc 1.83.2 | Only if the connection is not a bare `*net.TCPConn`, so ours is wrapped |
| `ReadTimeout` does not end a reply that streams for longer | `startBackgroundRead` in `net/http` | Holds |

## Clocks and the Go runtime

| Assumption | Source | Verdict |
| --- | --- | --- |
| `CLOCK_BOOTTIME` counts through a suspend, and a timerfd takes it | `clock_getres(2)`, `timerfd_create(2)` | Holds. A time of zero disarms the timer, which `Alarm.Set` avoids |
| On macOS, `CLOCK_MONOTONIC_RAW` counts through sleep | Apple's `clock_gettime(3)`, as quoted in public source files | Holds by that text. Not run |
| Two clocks differ in rate by at most 0.4% | `clock_getres(2)`: NTP adjusts this clock. `chrony.conf(5)`: `maxslewrate` defaults to 8.3% | **Not with chrony's default**, while it corrects a large error. [deploy.md](../docs/guides/deploy.md) now gives the setting. Linux's raw clock does not count a suspend and has no timerfd, and a margin of 17% would come off every lease and permit |
| With one thread, the network is polled only when nothing can run, or by the monitor thread every 10 ms | `findRunnable` and `sysmon` in `runtime/proc.go` | Holds. `Alarm.Yield` has a test |
| An ordinary system call wakes the monitor thread, and a raw one does not | The uses of `sysmonwait` in `runtime/proc.go` | Holds. Unwoken, it sleeps until the next Go timer, which in a stage is the lease's, at most 400 ms off. So a call that was expected to be short and computes for long can hold up heartbeats for that long, and may cost a failover |

## The OpenAI API

| Assumption | Source | Verdict |
| --- | --- | --- |
| A clean end with no `[DONE]` passes for success; an `error` member raises, in Go even when null | `core/streaming.ts`; `ssestream.Stream.Next` | Holds |
| 408, 409, 429 and 5xx are retried, after `Retry-After` | `shouldRetry` and `retryRequest` in `client.ts` | Holds |
| A chat stream needs a role and a finish reason | `lib/ChatCompletionStream.ts` | Holds |
| Chunks have every required member | `ChatCompletionChunk` | Holds |
| A `top_p` of 0 means the same to the Go client and the gateway | `model.Sampling`; `readSampling` | **Fault, fixed.** In Go it keeps all tokens and over HTTP one, and the client passed it on unchanged |
| Every request field that we ignore leaves the answer alone | `ChatCompletionCreateParamsBase`, `CompletionCreateParamsBase` | **Fault, fixed.** `moderation` was ignored, and is now refused |
