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

## Figures

Single runs on 8 cores of a shared machine. Waits are the worst extra ms.

| Workload | Version | Kill | Freeze | Memory, GiB | Steps/s | CPU a step, µs |
| --- | --- | --- | --- | --- | --- | --- |
| `device` | 0a7693a | 516 | 1,581 | 20.6 | 31,600 | 101 |
| | After, three seeds | 169; 178; 148 | 465; 262; 515 | 6.5 to 6.7 | 31,900 to 32,400 | 78 to 82 |
| `wide` | 24fc50b | 594 | | 4.8 | 166,000 | 37 |
| | 0a7693a | 866 | | 5.5 | 182,000 | 35 |
| | After, three runs | 412; 652; 474 | | 6.0 to 6.6 | 179,000 to 182,000 | 34 to 35 |

`wide` saturates its cores, so copies get little time, few logs are covered, and it saves no memory. It takes more than before, probably for finished turns that wait to be saved.
