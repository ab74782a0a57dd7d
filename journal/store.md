# One store for standbys, finished turns and paged generations

## The problem

The release kept every standby in its engine, where copies took nearly half of all memory. It reserved each request's
longest possible answer, so `dense` refused 3,282 requests. And each turn of a conversation computed the whole history again.

## The design

All three needs are positions that no engine holds for now, so one store has them, in checksummed chunks. Chunks go to an
unlinked file, and a full, slow or damaged disk costs only a recomputation.

## Where a copy lives

| Home | For | Against |
| --- | --- | --- |
| The peer's engine | A failover loads nothing | It takes as much memory as the generation |
| The peer's store | It takes no engine memory | A failover loads it first, at about 4 ns a byte, mostly for fresh pages |

Both are built, and one rule picks: a standby stays in the engine if loading all of a lost machine's would take over 50 ms, and there is memory
to spare. On 8-core guests, `dense` then refused nothing, in 8.6 GiB against the release's 7.1. A kill cost 247 ms against 161, and a step
667 µs of CPU against 338 (one run each, on different guests, which vary by up to two times). The two homes were not timed against each other on one workload.
A store on a third machine was not built. Slow and full disks are covered by the simulator, and not by a timed run.

Activation logs stay in memory while a generation runs.

## Finding a conversation

Hashing a conversation to a replica needs no messages, but it fights load balancing, and every join moves some conversations. Instead, the holders announce
what they keep to all gateways, and a stored prefix is one more term in a route's score. Only this was built. On `chat` on 8-core guests, the first token's p99 fell from 2,459 to 103 ms, and CPU a step from 785 to 231 µs.

Storing is paid for with credit that hits earn, so traffic that never returns soon stops being stored. The first credit is in positions, which let
`wide` keep 8 GiB of turns that were cheaper to compute again. A turn is now kept only if moving its bytes costs less than computing it.

## Paging

At first a generation ran for a second before it could be paged out. It may wait at every stage, so after the loss of a replica the scene `full` saw waits of 9.2 s.
Turns in proportion to the generation's size, from 50 ms, brought that to 1.3 s. The simulator then showed thrashing on engines with slow exports, so a turn is also at least twice the measured time of a swap.
