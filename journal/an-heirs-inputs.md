# An heir's inputs come from the slow machine too

## The problem

[At full size](where-the-time-goes-3.md), a zone's return cost 2.6 s, in two runs. The streams had left two or three stages of a slow machine within 0.1 s, and then had no token.

Sorting that row's waits of over 300 ms by which stages had left in their first 0.6 s showed the cause. The machine's host withheld 55% of its CPU.

| Stages that had left | Waits | Median, ms | Worst |
| --- | --: | --: | --: |
| None | 269 | 456 | 872 |
| All four | 78 | 390 | 581 |
| Some, and not the one before one of them | 270 | About 1,100 | 2,604 |

The zone's loss had left most of that machine's streams with no copy: 75 MB at one stage. An heir with little computes the rest from the log of the stage before. The gateway counted only the computing, which takes 10 ms.

Heirs of first stages read from the gateway, and were done within a second or so. Those of later stages rebuilt 2,000 to 9,000 positions a second for two seconds more, on hosts that withheld next to nothing. That is under 0.6 MB/s. The slow machine's tunnel shares its cores, and it resent 600 segments a second. So its links probably went in [flights](../endpoint/link/flights.go) of 8 KiB for each round trip. No counter shows that.

In the zone's loss itself, 734 waits of about a second have the same order of moves.

## The rule

A stage does not hand over while its heir would read over 4 KiB from a slow holder of the stage before. That stage leaves first, or the standby catches up, and the stream goes on meanwhile. A standby that has caught up now says how much it has.

Streams whose standbys are level leave all their stages at once, as before.

## What it gained

The simulator had missed this because a squeezed machine's network stayed fast. These runs lose a zone, and then leave a survivor a fifth of its CPU and a cable of 40 to 80 Mbit/s.

| | Before | After |
| --- | --- | --- |
| The one seed of three that showed it at 40 Mbit/s: the worst wait, ms | 1,997 | 578 |
| Another of those, in which links were also taken for dead | 1,035 | **1,356** |
| Six runs at 60 and 80 Mbit/s in which streams left: the worst wait with a move in it | 192; 665; 278; 407; 335; 188 | 181; 381; 281; 407; 263; 179 |
| Their worst wait with none | 384 to 598 | The same |
| `TestNoStreamStopsWhileItsHeirReadsFromASlowStage` | 392 | 125 |

At 20 Mbit/s, just after a ramp, waits were 2.2 to 2.5 s both before and after. The cable was full of prompts and copies.

On two cells of separate machines there is one run each, on equally rough hosts. Other changes came between them too. Only waits of over 300 ms count.

| Streams on slow stages after the zone's two returns, ms | Before (535591c7) | After (e24847e4) |
| --- | --- | --- |
| The worst that moved | 1,192; 1,892 | 498; 1,064 |
| Nine in ten of those that left a stage well ahead of the one before it | 784; 903 | 476; 572 |
| The worst that stayed | 647; 1,294 | 477; 544 |

The 1,064 ms were two answers of 520 and 570 ms, from a machine whose host withheld 62% and which had 535 TCP timeouts in a second. The machine that was slowed on purpose cost 788 ms before and 783 after, **over the goal of 500.**

## The machine that was slowed on purpose

At full size, its row of 865 ms was not its doing. The 1,446 waits of streams on that machine were at most **434 ms**, and all had left 0.5 s after the first of them began. The row's worst began about 10 s after the machine had recovered, and no gateway has a record of it.

## What failed

These were trials of one line each, in the simulator.

- **Rebuilding every stream with no copy, from the first stage on.** That should spare the slow machine its exports. But about twice as many stages moved, and the worst move rose in all six runs, from 179 to 407 ms to 449 to 764.
- **Always leaving one stage at a time,** so that no heir reads anything from the slow machine. With answers of 200 ms, the worst waits were 582 to 609 ms against 462 to 681, and the slowest 1% waited twice as long.
- **A guess that the heir first had to dial the slow stage.** Those links are opened with the standby, and stay for two minutes.

## What stands in the way

One token is always somewhere on the route. If a slow stage has computed it, that stage answers twice: to hand back, and then to give the result to the next heir. Reading it from anywhere else would run its step twice. On these guests one answer takes 230 to 570 ms while a crowd leaves, where a token that stays takes about one such round trip.

So a move still costs its stream about one answer more than staying costs it for one token. It pays from the second token on. Sending the result with the hand-back, by way of the gateway, would save that answer. That was not built.

`bench/fleet/report.py` now sets the waits of streams that left beside those that stayed.
