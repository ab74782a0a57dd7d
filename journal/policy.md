# Safety apart from policy

## The problem

The release's gateway had twelve modes, each added for one event. They met in the same functions as the fencing
rules, so no change of policy was safe to try, and under the loss of a machine they worked against each other.

## What was built

The owner keeps the promises and offers a few verbs: add a spare, drop it, load it, hand over, revoke. Four packages
call those: `health` (one verdict for each holder), `pace` (one budget), `placement` and `steer`. `steer.reconcile` looks
only at a generation's present state, so no event has to start or end a mode. The simulator calls the verbs at random,
and no safety promise breaks. [Each mechanism's gain](mechanisms.md) has its own page.

| Lines without tests; numeric constants | 24fc50b | Now |
| --- | --: | --: |
| Modes of the gateway | 12 | one, after a large loss; a holder has one of 8 verdicts |
| Owner | 2,144; 49 | 1,459; 2 |
| Placement, now all policy | 503; 13 | 3,429; 92 |
| Holder and store | 1,698; 18 | 4,016; 63 |

The safety core shrank, but the whole doubled, and so did its constants. Part of that is new work: admission, shares,
poison trials, paging and stored turns. The wish for fewer thresholds was not met.

## What went wrong on real cores

The simulator met the goals long before a real cluster did. These are single runs of `machines-lost`, `machines-planned` and
`machines-gray`, or shortened copies, on a 32-core guest with up to 15% of its time stolen. Each row includes the rows above it.

| Symptom | Cause | Change | Before | After |
| --- | --- | --- | --: | --: |
| 65,000 frames a second | A busy fleet's backlogs are noise, which spread every gateway over every replica. Acknowledgements waited only 40 ms | Backlog counts against the fleet's usual one; 100 ms | 65,000 | 50,000 |
| A machine's death | Copies were charged 1 ns a byte, and a burst began at the full share | 3 ns, and a burst earns its share; weaker preferences for a gateway's own replicas | 1,019 ms | 322 ms |
| A third cut off | The kernel gave one process's prompts as much as another's rebuilds, and all gateways chose the same heirs | Prompts rest on a starved machine; noise in the choice | 6,237 ms | 2,090 ms |
| Draining one machine; two | The replica with the fewest copies was always the newcomer | Backups at random; the target's delay narrows the window | 771; 1,798 ms | 285; 941 ms |
| All machines lose half their CPU | See below | | 12,101 ms | 409 ms |

Resting has a price. In the simulator, the worst first token on a machine that loses 90% of its core rose from 2.0 to 3.0 s.
With a lower threshold it was 5.1 s, because the rest hid the starvation from the detector.

## Wrong guesses

**"Starved links look dead."** Under a general squeeze, gateways made 25,000 moves for dead links. The first fix ignored
links whose ends were starved, and the second gave them a grace. The second made it worse. Logging every report of a dead link
showed some on a calm cluster too: a message that waited for company counted as unacknowledged since the link's last use.
Every move sends such messages, so each false verdict caused more. The fix is one condition in `Session.Waiting`.
The grace has stayed, and its gain by itself has not been measured.

**"Stronger preferences keep gateways apart."** With a preference of 0.4 for near replicas, the busiest gateway crowded its
own two, and rebalancing moved the work away again. Gateways still share most holders, so heartbeats did not fall to a third.

**"Large positions need standbys too."** Counting fresh pages in a rebuild's cost (0733d4f)
halved the steps a second of `wide`, from 253,000 to 130,000, and left `device` where it was. It was reverted.

**"Patience is free."** Waiting one and a half permits for a lone silent process slowed every freeze. The wait now grows only
with the delay that the process's machine reports.

**"Delay shows a starved machine."** On separate machines, survivors of a large cut that were busy with rebuilds reported little delay, and were taken for cut off.
Dead links were given 5 s of grace for 20 s after several machines are lost. That was a mode of the kind that this design set out to remove, and it [never applied to the real cause](large-losses.md). It is gone.

## Known weakness

A holder's delay is the lateness of its timers. The kernel favours a process that wakes, and samples during long jobs are dropped, so under a
squeeze that added 28 ms to the median token, the median holder reported 2 ms. Run-queue time from the kernel would be the better signal.
