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

A relay already sees a renewal through an election, so holders now wait twice their last latency (200 to 600 ms) for the second member and 600 ms more for the third. With that and the changes above, three runs lost and interrupted no lease, with at least 1.01 s (at `GOGC=200`), 0.24 s and 0.88 s left. The 0.24 s came before the fault. One write for each batch would remove the per-holder cost, at the price of a second kind of lease; [docs/directory.md](../docs/directory.md#the-next-limit) has the design.

## A slow disk on the leader

With every `fdatasync` of the leader delayed by 200 ms or 3 s, nobody expired, but the least lease left in the two cases was 0.21 s and 1.01 s. A delay of 200 ms is too short for the followers to start an election, and long enough to slow every commit. Members now time a flush twice a second, and a slow leader hands over. In two runs, the worse case then had 0.49 s and 0.78 s left.
