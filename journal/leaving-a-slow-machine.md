# Leaving a slow machine

## The problem

[At full size](where-the-time-goes-2.md), streams waited up to 3.8 s beside a stage machine with a fifth of its CPU, and 2.7 s on one whose host withheld half. The release had 1.6 s.

The first guess was that the verdict came late. It did not: all seven gateways of the cell called the machine slow 0.48 s after the fault. But only a fifth of its work had left half a second later, and the rest took three more seconds. Meanwhile a stage there ran 30 to 110 steps a second, for 200 streams. **Leaving was what hurt.**

The stages that were slow after the zone's return had nothing to do with that return. The worst were on one machine whose host withheld 40 to 52% of its CPU for over ten seconds. Streams that stayed on such a machine in a later run had a token about every 150 ms.

## What a slow machine has time for

The guests' network used over a core, so a fifth of eight cores left baton a twelfth. The workload `slow-machine` has that, with 200 streams on each stage, and showed waits of 0.7 to 2.4 s. A stage then has 40 ms of CPU a second. In a profile, 27% of that was writes, 19% making reports and about 14% the handovers. Each answer took 100 to 300 ms.

So what counts is how often a stream needs an answer from that machine, one after another. The least is two: one to hand back, and one to deliver the result that was in flight.

## The causes

| Cause | The rule that was missing |
| --- | --- |
| A source tells what its standby has only for each 100 ms of compute. So each short stream was charged to its heir as a whole rebuild, of 10 ms where the truth was 0.3. After fifteen streams the heir seemed full, by [the rule against herds](slow-heirs.md), and three in four fell back to a handover that waits for a copy from the slow machine | A standby that is loaded at once says how much it has |
| Such a standby counts as loaded, though it may have nothing. Its stream then stopped until all its state had been exported. On separate machines that was 1.5 s, just after a zone's loss or return | A stream goes on at a slow holder until its heir is near, or has truly caught up |
| A route's four stages were on one machine. Each heir caught up from the old stage before it, which could be replaced only then | If the next stage had used all that a slow one had computed, heirs catch up from each other |
| The old stage became a standby, which cost it a new binding and a comparison for each stream | It is freed instead, unless the stream would take over a second to rebuild |
| Each report added up all bindings again | A holder that is short of CPU does that four times a second |
| Most of a slow holder's heartbeats are late, and nothing moved off a suspect | It is left meanwhile too |
| The verdict waited for a new report from every stage of the machine. In one run that took from 172 ms to 791 | The polls look for a neighbour that has the cores. That one answers at once, so they wait for one heartbeat |

A stream also no longer moves to a standby on a machine that is slow too, and serves only for lack of room. That was not measured by itself.

## What each gained

Three squeezes to a twelfth in one shortened run of `slow-machine`, on a quiet host. Each cell is the worst extra wait, in ms.

| Version | Waits |
| --- | --- |
| Before | 729; 851; 1,365 |
| Only leaving a suspect | 488; 1,234; 941 |
| Only heirs from each other, no standby left, and fewer sums | 420; 373; 648 |
| Those four | 526; 406; 377 |
| All seven, in the whole workload, whose first squeeze leaves a fifth | 147; 395; 189 |

In the simulator, with a twentieth of the CPU just after a ramp, on six seeds:

| Version | Waits |
| --- | --- |
| Before | 1,100; 1,339; 599; 1,292; 1,383; 795 |
| All but the second rule | 881; 779; 258; 907; 615; 311 |
| All | 640; 492; 258; 569; 463; 393 |

The last row also had the eager rebuilds that were taken out again. The second rule alone turns 5.6 s into 0.13 s in `TestNoStreamStopsToWaitForASlowHoldersExports`. The first and the last rule were not measured by themselves.

On two cells of separate machines, the slow machine cost 450 ms without the second rule, and 689 with it, on other hosts. Slow survivors of a zone's loss cost 2,092 ms without it, and with it the whole loss cost 857.

At full size (32408731, one run), the slow machine's event cost 865 ms, and its worst move 672. The zone's return still cost 2,604, on a machine whose host withheld 55% of its CPU. Those streams left two or three stages within 0.4 s, and had no token until 2.3 s later. An earlier stage of theirs was still on that machine. Their heirs had to read many inputs from it, which [a later rule](an-heirs-inputs.md) counts.

## What failed

- **Rebuilding a stream that has no standby, if that takes under 150 ms.** With most machines starved, first tokens took 2.7 s instead of 0.9. Commit 03eceb0b has it.
- **Charging an heir by its own pace, and by the other gateways' true share,** changed no seed by over 20 ms.
- **One turn for all connections that are ready,** by yielding the only thread first: 803, 645 and 781 ms alone, and 1,083, 667 and 614 with the four rules.
- **Letting heirs catch up from each other after any abrupt handover** let some streams get through dead links. It left others at a gateway that was cut off every 25 s for minutes, since each new launch counts its reread tokens as progress.

Two ways were only argued. Revoking the permit needs no answer at all, but would run steps twice, which no move may. Handing over only between two tokens needs one answer, but the token must first pass through four slow stages.

## What stands in the way

The slow machine's own answers: at 250 to 300 ms each, two of them and the verdict make 700 ms. Its heartbeats and reports take most of its CPU, for each of its stages and gateways. One heartbeat for each machine would shorten them.

Gateways still judge a withheld machine each by itself, and near half withheld they disagree. In the simulator, the mean of withheld CPU decided one run of eight, and the stages' own reports the rest.
