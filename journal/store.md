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
to spare. A store on a third machine was not built.

Each row is one run of `dense`, shortened to 66 s, on 8 cores of a shared machine. None refused a request or got a token wrong.

| Copies are in | Kill, ms | Freeze, ms | Memory, GiB | Written in 41 s, GB | CPU a step, µs |
| --- | --: | --: | --: | --: | --: |
| The engine, mostly (four times the `--memory`) | 215 | 186 | 13.6 | 3.5 | 486 |
| The store's file | 275 | 273 | 8.4 | 8.7 | 514 |
| A slow file: one synchronous loop device of 118 MB/s | 188 | 202 | 9.3 | 8.2 | 651 |
| A full file: 256 MiB for all 16 stages | 273 | 464 | 9.5 | 0.6 | 1,075 |
| The store's memory | 382 | 457 | 9.5 | 0 | 1,078 |

In the last two rows, a standby was taken whether or not it fitted, dropped, and copied again. A stage with no usable disk now declines one that would
leave less than an eighth of its memory free. Those rows were not measured again.

[Large logs](large-logs.md) are left out of copies, and forgotten.

## Finding a conversation

Hashing a conversation to a replica needs no messages, but it fights load balancing, and every join moves some conversations. Instead, the holders announce
what they keep to all gateways, and a stored prefix is one more term in a route's score. Only this was built. On `chat` on 8-core guests, the first token's p99 fell from 2,459 to 103 ms, and CPU a step from 785 to 231 µs.

Storing is paid for with [credit](reuse.md), so traffic that never returns soon stops being stored. The first credit is in positions, which let
`wide` keep 8 GiB of turns that were cheaper to compute again. A turn is now kept only if moving its bytes costs less than computing it.
On a stage with no standbys only saves measure an export, so one slow call ended storing for good. That cost now counts for only 10 s after a save.

### Hits against one ideal cache

300 users held conversations for 50 s through two gateways, on four replicas of two stages, with a shared 600-token system prompt. The ideal is one
least-recently-used cache of the size of all four files, fed the same requests. Each figure is one run.

| Case | Share of the ideal's hits, before | After |
| --- | --: | --: |
| Room for everything | 87% | 99% |
| `--memory 12MiB`, where the ideal itself evicts | | 93% |
| Every stage drained and started in turn | 82% | 97% |
| Every stage moved in turn | 77% | 98% |

A route's score guesses at load that a holder's last report may not show. On a lightly loaded fleet that guess outweighed a stored prefix, and it no longer
may. And a move gave up handing its turns on, because the new link to the successor counted as stalled. An idle stage with no peer still exits before a gateway can name its successor.

## Taking turns

When generations outgrow the memory, the one that has been in it longest makes way. Turns are in proportion to size, from 50 ms, and at least twice the measured
time of a swap. A turn of 1 s gave waits of 9.2 s, since a token may wait at every stage. Turns are cut short once the next in line has waited 1 s.

The simulator ran 20 generations that grow to five times one stage's memory, on two replicas of three stages, and killed a stage. Waits are the worst of three shapes of model.

| Design | Worst wait | Cost |
| --- | --- | --- |
| With a disk: page out the state and the log | 1.0 to 2.3 s | |
| With no disk: wait until another ends (the old rule) | 15 to 18 s, on real processes | |
| Drop the one stage, and rebuild it for the next turn | 15 to 29 s, and requests failed | Stages evicted different generations, so a turn gave two tokens |
| Leave every stage, and queue again from stage 0 (chosen) | 1.7 to 3.2 s; 3.7 s with a stalled disk | Each turn recomputes the whole history |
| Admit on `max_tokens` when there is no disk | Not built | It refuses short chats, and cannot help when a disk fills later |

A smaller version is a test, for five kinds of disk. Over 16 seeds, 2 of its 240 cases had a wait over 5 s, at most 5.6 s, both with a slow or stalled disk.

Held bytes passed `--memory` for three reasons: saves had 8 MiB in flight whatever the limit, an import held part of a chunk twice, and a standby's chunks were
given to the disk before anything checked their room. The simulator now checks the limit in every run that is short of memory.
