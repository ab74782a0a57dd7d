# On a thin cable, heartbeats behind activations looked like a freeze

**Found by** a model tester, as a lead. The simulator shows it.

**How it showed.** Three machines had 10 Mbit/s each, and prompts had 1.6 MB of activations. With no fault, twelve streams had 98 failovers in a minute, and 4,615 steps ran again.

**Cause.** A stage's outputs filled its cable's queue within one heartbeat. Its reports, and those of its neighbours, then came later than a permit. Round trips could not warn of that, since they were short until then.

**Fix.** Outputs no longer overfill the cable. Until a link has carried a megabyte quickly, they go in flights of 32 KiB, in frames that are acknowledged at once. A thin cable spreads a flight's frames out, and then gets 8 KiB. A long path or a busy reader delays them together, and gets more. Prompts that wait for a link take turns, or the last would end as `stalled`.

A stage also times the acknowledgements of larger bursts, such as copies. While a window would take over 0.4 s, and during its first flights and bursts, it tells its gateways. They then wait for its machine as long as a window takes, and so does the stage for its links.

**Tests.** `TestBulkDataOnAThinCableCausesNoFailover` and `TestBulkDataGoesInSmallFlightsOnlyOnAThinCable`. In six simulated minutes at each speed, warnings alone left 269 failovers at 2 Mbit/s, 34 at 4 and 8 at 7. Flights leave none.

**Cost.** One more kind of frame. A link's first megabyte of bulk data takes about 32 round trips, or fewer if they would take over 0.4 s. A freeze is noticed after up to 2.5 s on a cable that has been warned of, or for 10 s after a slow reader has looked like one. It takes 1 s while a link's first megabyte is in flights.

**Still open,** as `thin-cable-redoes-steps`. At 1 Mbit/s, two of six simulated minutes had failovers: even the smallest flights of three links fill that for longer than a permit. On real processes behind `tc` at 4 Mbit/s, three of eight runs of 45 s still lost a stage or a link, where all four without flights did. At 10 Mbit/s none of four did. Round trips there still reached 0.8 s. Copies do not go in flights, and the kernel may send a whole flight as one packet, which no cable then spreads. Which of the two it was has not been measured.

Later runs showed two causes on real processes. A reader sends no bulk data, so it gave no warning, and called a link dead while its source was warning of 2 to 8 s. A gateway now gives such a link the time that its other end asks for, up to 2.5 s: `TestALinkGetsTheTimeThatItsOtherEndAsksFor`. That costs as much when such a link is really dead.

The other cause is open. At 2 Mbit/s, machines were silent for about a second while none of their stages had a warning out. With 24 such clusters on four cores, 10 of 12 runs redid steps before that change and 9 of 12 after it, nearly all for this reason. Why the warnings had lapsed was not found. The simulated case at 1 Mbit/s is alike: it outlasts the 1 s that an untried cable gets. Raising that would slow the finding of every freeze during a link's first megabyte, and would not help a machine with no warning.

**That cause was found later.** A flight that the kernel sent as one packet was never spread, so its window grew, and the link passed for fast. [Witnesses](../witnesses.md#thin-links) has the fix, the end of warnings on untried links, and what is left.

**What did not work.** Letting a link's own round trips lengthen its permit without limit only halved the failovers. A window of 1 KiB left 3 at 10 Mbit/s, and would slow every other network. Going by the latest burst alone left 4, since a cable lets the start of each through at once. Warning only once an acknowledgement had taken 30 ms was too late. Lengthening the permits themselves also slowed heartbeats, and cost waits of up to 388 ms on a cable of 300 Mbit/s.

More patience did not do it either. With 2.5 s for every silence, 4 Mbit/s still had 6 failovers in six minutes, and more requests stalled: the lost packets were the cause.

Flights with no warning left no failover in the simulator, and eight evictions in 45 s on real processes at 4 Mbit/s. There a link within the machine also passed for proof that the cable was fast, so each link is now tried alone.

**A later try for copies was not kept either.** Exports kept their size, and only their pieces went in flights. A link also had to carry its first megabyte within 0.4 s, since a shaped one passes separate bursts at full speed. These are the simulated minutes, of twelve, in which a healthy stage lost its work.

| Mbit/s | Today | Flights | And the stricter proof |
| --: | --: | --: | --: |
| 4 | 11 | 5 | 6 |
| 10 | 3 | 5 | 0 |
| 20 | 0 | 1 | 0 |

But on a fast network, standbys then held repairs up: `TestNewStandbysDoNotHoldUpRepairs` failed, with 21,500 positions copied during the rebuilds where 20,000 are allowed. Charging the pacer only for the bytes that left made that 42,000, and waits of 2.6 s. The stricter proof alone changed nothing for activations at 1 to 3 Mbit/s.

**Copies now go in flights,** since shorter verdicts had made them worse. The pacer's least rate, window and piece (2 MiB/s, 256 KiB and 64 KiB) were each more than such a cable takes. These are false verdicts in 24 simulated minutes.

| Mbit/s | 2 | 4 | 7 | 10 |
| --- | --: | --: | --: | --: |
| Before | 342 | 79 | Not run | 12 |
| Flights on every link | 21 | 5 | 0 | 0 |
| That, and a long wait in the kernel ends a link's proof of speed | | 6 | | 0 |
| Flights only once the process has seen a packet wait 15 ms | | 11 | 5 | 0 |
| **That, and the proof must then come within 0.4 s** | 33 | 3 | 1 | 1 |

The earlier try charged the pacer differently. Now an export's first piece is charged as before, and goes as soon as its link has room.

Flights on every link were no worse on a fast network on average: the loss of two machines cost 1,373 ms against 1,427, on 18 seeds. But each new link then takes 32 round trips for its first megabyte, just when a failover opens many. They also changed the order of events in three scripts, which then waited over 5 s. In the one that was traced, a stream went back to a holder that was still in a slow export, and left it again for a rebuild. That can happen without flights too, and is not mended. None of this was run behind `tc`.
