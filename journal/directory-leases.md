# Leases from guarded writes, batched by relays

## Problem

etcd's own leases end early. In the experiments before this project, a leader that woke from a 3 s or 10 s pause deleted healthy, freshly renewed leases in 13 of 16 runs, up to 2.2 s early. Leases built from guarded writes had no early delete in 24 runs, but with one transaction a renewal they cost 0.8 core a member at 1,000 holders and collapsed at 10,000.

All figures below come from `directory/etcd/internal/scale` on a busy shared machine (load average 20 to 220 on 32 cores), one run each. Variants in one table ran at the same time.

## Choices

**A relay in each member.** A holder sends some 60 bytes on a plain connection and reads 9. The relay nests each renewal, guard and all, in one transaction. The stored keys are the same as for direct renewals, so one reaper serves both. At 1,000 holders a member uses 0.25 core, though renewals come every 400 ms and not every 500.

**A reaper that does not watch.** Watching heartbeats costs a message for each renewal. The reaper notes which revision the store had at each of its own writes, and asks for heartbeats older than that, which is nearly always none.

**Slow tries stay open.** Giving up on a try after 200 ms means that no renewal succeeds once every commit takes longer. So the next member is asked as well, and the first answer wins. Every write is guarded so that it may be applied twice.

## Wrong guess: the idle cost is per holder

With 160 holders the three members used 0.97 core together, at the default `GOMAXPROCS` of 16. Applying transactions was 7% of the profile. The rest was system calls, flushes and thread wake-ups for some 70 rounds of Raft a second. Changes, each on top of the last, at `GOMAXPROCS=2`:

| Change | Cores, all members |
| --- | --: |
| A batch every 50 ms, a pulse every 100 ms | 0.68 |
| A batch every 100 ms | 0.57 |
| All relays commit at the same wall-clock instants | 0.51 |
| Database commits every second | 0.48 |
| Raft ticks every 60 ms, not 30 | 0.46 |
| A pulse every 200 ms | 0.38 |
| Members poll each other every second, not every 250 ms | 0.37 |
| All holders on one relay | 0.34 |

The last was left out, since it puts every connection on one member. The rest were kept in milder forms: batches every 80 ms, so that a reported load stays under 500 ms old. That measures 0.37 at `GOMAXPROCS=2` and 0.43 at 16.

## Wrong guess: asking another member is free

The first run with 10,000 holders collapsed, with claims unanswered for over 7 s. The apply thread took 18 µs a renewal, so it had room for about twice the load. But a holder asked one more member every 200 ms. The likely cause is that, once latency passed 200 ms, each renewal was committed three times, which kept it there.

A relay already sees a renewal through an election, so holders now wait twice their last latency (200 to 600 ms) for the second member and 600 ms more for the third. With that and the changes above, three runs lost and interrupted no lease, with at least 1.01 s (at `GOGC=200`), 0.24 s and 0.88 s left. The 0.24 s came before the fault. One write for each batch would remove the per-holder cost, at the price of a second kind of lease; [directory-idle.md](directory-idle.md#the-next-limit) has the design.

## A slow disk on the leader

With every `fdatasync` of the leader delayed by 200 ms or 3 s, nobody expired, but the least lease left in the two cases was 0.21 s and 1.01 s. A delay of 200 ms is too short for the followers to start an election, and long enough to slow every commit. Members now time a flush twice a second, and a slow leader hands over. In two runs, the worse case then had 0.49 s and 0.78 s left.

## A slow directory stayed slow

Members that were short of CPU [once stopped answering for good](many-machines.md#a-starved-directory). `scale --tls --fault starve` reproduces that. It moves all three members onto one core, where they keep every lease, freezes them for 4 s, and counts the holders that have no lease. The cause was that clients gave a slow member more work than a quick one:

| Clients | Which cost | Now they |
| --- | --- | --- |
| Hung up on a relay after 2 s, and on a gRPC handshake after 3 s | A TLS handshake for each holder and member every 2 s. Handshakes were 70% of a stalled member's profile | Wait 30 s for the process, and 2 s only for its kernel (`TCP_USER_TIMEOUT` and keepalives) |
| Sent a claim again every 200 ms, and dropped each try after 3 s | 15 open tries for each claim, all too late. With only the first fix, these led the profile | Wait four times as long before each further try at a member that owes an answer |
| Listed all names again when a watch's probe took 400 ms | A listing from each gateway every second or so | Allow three times the last latency, up to 3 s |

Seconds from the thaw until every holder had a lease, one run each unless two are given, on four cores that other work shared. Newcomers all start at the thaw.

| Holders | Newcomers, watchers | Busy processes on the members' core | Before | First fix only | All three |
| --: | --- | --: | --: | --: | --: |
| 1,000, without TLS | 0, 0 | 0 | 1 | | |
| 1,000 | 0, 0 | 0 | Not in 15 | 2 | 2 |
| 1,000 | 0, 0 | 2 | Not in 15, and it had stalled before the freeze | | 2 |
| 500 | 500, 25 | 0 | 13 | 5 | 6 |
| 1,000 | 1,000, 50 | 1 | | Not in 30 | 27, 29 |

The last row is slow because its work, up to 8,000 handshakes on three quarters of a core, still comes ahead of renewals, but that work now ends. In one of its runs, 7 leases ran out as the holders first joined, before any fault, while other work had filled their cores. The watch's change was not measured by itself.

The guess that batches which miss their second are the waste was wrong: they do so without TLS too, and that run recovered at once. Renewals do not back off, since they must get through within a lease of an outage's end; a relay takes one at a time from each holder, which bounds them. Nothing here touches how a lease is counted.

## Renewals go first

That still left renewals behind other work. Go runs whatever is ready in turn, so each of Raft's steps waited for every handshake and listing that had arrived.

A member now has a gate. Handshakes of gRPC's clients, claims and listings wait in lines, and the head of a line starts only when a thread has run out of work and polls the network. Watches' events do not pass the gate, but the claims that cause them do. At most four calls are under way, which bounds what is ahead of a renewal in Raft's log; an election frees their places. The reaper and the watchers' probes go round the gate, or a flood would delay expiry and make every gateway list again. They are small, and each watcher sends one every 400 ms. At first they had a line of their own, and a dead holder's name was then seen freed up to 5.2 s late in 18 runs, with no more lease left to the others.

A limit on calls alone would leave out handshakes and the encoding of replies. A port or process of their own for renewals would still share Raft with the rest. Neither was built.

`TestAFloodHoldsUpNoRenewal` lets three members run for a fifth of the time, under 400 clients that keep connecting to watch or claim. On shared cores, two in most runs:

| | Before, 2 runs | After, 8 runs |
| --- | --- | --- |
| Least lease left | None, in two runs with the flood in the holders' process | 0.95 to 1.24 s |
| A watcher sees a dead holder's name freed | Not in 20 s | 0.38 to 1.12 s after its lease |

In the last row of the table above, run again once each while probes still had their line, all 2,000 were without a lease for 9 s before, and had one after 12 s. With the gate, the count fell to the number of newcomers in 3 s, and to none in 13 s. The price is in claims: at 5,000 holders with a killed leader, claim to watcher went from 14 to 26 ms at the median and from 235 to 524 ms at p99, and the first claims of all took 12.8 s, not 8.7.

## Figures of the first release

Three members on 16 shared cores, at a load average of 85 to 145, one run each.

| Holders | Leader | Cores a member | Memory a member | Least lease left | Claim to watcher, p99 |
| --: | --- | --: | --: | --: | --: |
| 1,000 | Killed | 0.25 | 82 MB | 1.20 s | 35 ms |
| 10,000 | Killed | 1.2 | 300 MB | 0.24 s | 295 ms |
| 10,000 | Frozen | 1.3 | 270 MB | 0.88 s | 172 ms |
