# One list of copies

A stage of a generation had one spare, and a handover used it up. Each fix saved the standby on one more path, until there were five kinds: spare, reserve, adopted, demoted and racing. They accounted for 38 bug entries. The last was a standby that was 99% whole, and was dropped because its link was judged dead a moment before its holder.

All figures here are from the simulator, and from one seed unless a count is given.

## The design

A slot is a current binding and up to four copies. The first copy is the one that takes over.

| Rule | Where |
| --- | --- |
| A takeover seals every copy, points them at the new binding, and makes the old binding one of them | `owner/copies.go` |
| Places rank by whether a copy can last there, then machine, zone, trouble, room and stored prefix | `placement/rank.go` |
| The copy that could serve soonest is first. That counts what it lacks, its load from the store, and whether its holder is stuck or cut off | `steer/exposure.go` |
| A copy is added when a better place exists, and dropped when a better copy has caught up | `steer/copies.go` |
| A leaving holder keeps a copy until then, or until nothing has advanced for 15 s | `steer/drains.go` |

A drain used to make the heir's standby first and hand over afterwards, so places were ranked against two holders at once. It now hands over first, and the old holder is the standby until the new one is whole.

The switch is commit fe0e5c7. It deleted 834 lines and added 979, without tests. The aim had been to halve the 1,450 lines. The kinds of copy and five verbs are gone, but the rules about pacing, trials, resumes and a drain's patience all stayed.

## What each change gained

| Change | Case | Before | After |
| --- | --- | --: | --: |
| Swapping roles | The heir is killed while its new copy is half made | 6.1 s | 0.04 s |
| Keeping a copy whose link is dead | Its source is then killed | 11 to 12 s | Under 5 s |
| Going back to a kept copy | One export takes 1.6 s, and there is no standby yet | 8.1 s | Under 3 s |
| Loaded copies stay on the disk (73a0207) | An import fails at the takeover | Over 5 s | 0.7 s |
| A second copy (bd58002) | Holder and standby are lost within 0.3 s | A rebuild of 7 s | 0.4 to 0.7 s |
| | A kill while the standby is in a call of 8 s | Over 5 s | 0.06 s |
| Measured speed of disks (c323b86) | The standby's disk would need 11 s, and a peer joins | It stays | 0.07 s |

The first three "before" figures are of the new code with that one rule removed.

The switch alone changes little in the workloads. These are worst extra waits in ms. The `machines` runs have a quarter of the streams, and `peak` and `herd` 35% of the load, since the simulated host cannot carry them whole. `herd` has only its two plain kills.

| Workload | Before | After |
| --- | --: | --: |
| `machines-planned` | 619 | 440 |
| `machines-lost` | 1,873 | 1,587 |
| `machines-gray` | 680 | 1,019 |
| `machines-wire` | 588 | 1,077 |
| `machines-wire`, its drain, mean of 8 seeds | 1,051 | 790 |
| `chat` at a quarter | 18 | 36 |
| `chat`, its drain, mean of 8 seeds | 11 | 11 |
| `peak` | 429 | 425 |
| `herd` | 241 | 241 |

The two waits of about a second followed a silent machine, and were not traced. `peak` copies 9% fewer positions, since a move keeps its standby.

## What it costs

The time to drain a holder with one stream:

| Replicas | Positions | Holder of | Before | One list | With a second copy |
| --: | --: | --- | --: | --: | --: |
| 2 | 1,100 | The stream | 0.33 s | 1.08 s | 1.33 s |
| 2 | 1,100 | Its standby | 0.41 s | 1.04 s | 1.04 s |
| 3 | 1,100 | The stream | 0.31 s | 0.74 s | 0.61 s |
| 3 | 12,300 | The stream | 6.3 s | 6.1 s | 0.12 s |
| 3 | 12,300 | Its standby | 6.1 s | 6.1 s | 0.09 s |

A move holds the state three times until the new copy is whole. The old holder becomes a copy even if the policy drops it in the same tick, which costs a few small messages.

## A second copy for long streams

Nothing else helps when the only copy is inside an engine that does not return. A stream that would take over 2.5 s to rebuild gets a second, on a disk, once no other copy is catching up at either end.

In `long-context`, over two seeds, that copies 65% more positions, and first tokens take 3 to 4% longer at the 99th percentile. The four kills cost 138, 146, 176 and 130 ms, against 46, 113, 172 and 102. It was kept because it turns rebuilds of many seconds into ordinary failovers. The code without it is 73a0207.

Its first version stored half-made second copies as turns, so the next turn chose them and began 2.4 s late. It also kept a draining gateway waiting for them. A resume still adopts only one copy, and makes the second again.

## What went wrong

- Sorting by time to serve during a handover replaced the chosen heir by a holder that was leaving too. Two such holders passed a stream back and forth for 30 s. A chosen heir now stays first.
- A drain's patience ran from its start, so a holder that had long waited for a peer dropped its copy at the handover.
- Slow holders ranked as places, but were never offered as one, so a drain could end with no copy beside a slow peer. Long streams now use them. One long call at the new copy's holder also ended the drain's wait.
- Once the old holder was a copy, a resume's heir no longer saw its results, and ran steps again in 3 of 5,000 forked runs.
- A rebuild that had ended its holder was dropped before that became a strike, so one bad request ended up to 13 processes.
- Failures in tight memory were first put down to the second copy, but 2 of 96 runs failed without it too. One cause was that a copy about to take over could not have the memory of an idle standby. With that fixed, 4 of 288 still wait 6 to 7 s, and were not traced.
- Exporting a state after its import had failed, under a checksum, was considered. Engines promise nothing about such a state, so the chunks stay on the disk instead.

## Still open

| Known issue | Why |
| --- | --- |
| `kill-during-standbys-long-call` | Two replicas, or stages with no disk, have no place for a second copy |
| `import-error-costs-rebuild` | With no disk there is nothing to load again. Nor is there for a copy that ran the stream before |
| `slow-disk-delays-failover` | A disk that turns slow just before the loss has not been measured |
| `full-memory-drops-standby`, `kill-before-held-first-token` | No survivor has the state or the room, however copies are counted |
| `long-histories-wait` | 1 of 1,200 seeds failed before, and 1 of 1,200 each with one copy and with two. Later, with the changes to failure detection and placement, 6 of 1,800 did |

Two of those six dropped a copy when a drain's patience had run out, which is the fault above. Three seem to be heirs of prompts, which are copied only once they have caught up. In the last, two prompts stalled on a busy holder. Commit 6639e8a copies such heirs meanwhile, and passes the issue's script. It was reverted because seed 407813 then went 31 s with no progress and no ending. The owner probably counts positions that an earlier heir had computed and never reported.
