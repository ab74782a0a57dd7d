# Logs that outweigh the state

## The problem

On `device`, a position has 256 bytes of state and 2 KiB of log. A copy of both cost about as much as a rebuild, so generations had no standby. A rebuild
cannot meet the goal: each heir gets about 100,000 positions, a call takes at most 2,048, and each call costs 20 ms.

## The options

| Option | Result |
| --- | --- |
| Copy state and log | It halved the throughput of `wide` (0733d4f) |
| Rebuild in larger calls | The engine's limit leaves about 1 s |
| Spill cold log blocks to the store's file | Not built. It would write about 280 MB/s on `device`, and does nothing for the rebuild |
| Copy the state alone, and forget the log that the next stage's standby covers | Chosen |

A standby never gets ahead of the next stage's, so each can feed the next after a whole replica is lost. A stage that would reuse state waits to see where its reader
starts. The price is in double faults: a stage that is lost with its standby needs the stages before it rebuilt too.

## Steps that are redone

A stage that gives up for lack of its log loses the outputs that it had not delivered, and its heir computes them again.

| Option | Result |
| --- | --- |
| Rebuild a stage behind a large log only once its holder has to go | Chosen. Before, a late answer cost 1,105 positions and a step, and a slow stage 300 positions. Such a stage no longer gets a head start on a suspicion, or a race. That cost was not measured |
| Refuse a spare's request for a forgotten log while another reader is served | Not built. A frozen reader's subscription stays, so its heir would wait for its lease |
| Count the lost steps as a rebuild | Rejected. The engine would do the same work under another name |
| Keep the stage, and let a second binding recompute only the forgotten part | Not built. It alone removes the rest, but a spare would have to serve a log, against the rule that only a current binding is read |

So steps are still redone when a later stage's state is lost with no standby: after a double fault, with no memory, from an unreadable turn, or in a resume that misses it.
With nothing killed, paused or cut off, that happened in 3 of 40,000 simulated runs. The one that was traced had a damaged disk.

## Figures

Single runs on 8 cores of a shared machine. Waits are the worst extra ms.

| Workload | Version | Kill | Freeze | Memory, GiB | Steps/s | CPU a step, µs |
| --- | --- | --- | --- | --- | --- | --- |
| `device` | 0a7693a | 516 | 1,581 | 20.6 | 31,600 | 101 |
| | After, four seeds | 169; 178; 148; 154 | 465; 262; 515; 497 | 6.4 to 6.7 | 31,900 to 32,400 | 78 to 86 |
| `wide` | 24fc50b | 594 | | 4.8 | 166,000 | 37 |
| | 0a7693a | 866 | | 5.5 | 182,000 | 35 |
| | After, five runs | 412; 652; 476; 474; 495 | | 5.3 to 6.6 | 181,000; 182,000; 143,000; 179,000; 155,000 | 34 to 44 |

`wide` saturates its cores, so copies get little time, few logs are covered, and it saves no memory. It takes more than before, probably for finished turns that wait to be saved.
A linter ran beside its two slow runs, on other cores. Whether that explains them was not checked.
