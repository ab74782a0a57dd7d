# A fleet in which everything is late

A slow network and a shortage of CPU look alike: every answer comes, but late. Several mechanisms took that for failure, and what they then sent made the answers later. This entry covers what was changed, and one gap that is left.

## A slow network

Healthy stages lost their work when every frame was up to 1.2 s late, or every machine's packets 400 ms. The earlier belief was that the timeouts did not stretch far enough. A log of each eviction showed that the suspect had no connection in any of them. The link layer hung up after a stall of a second, and a new connection needed several more slow round trips. The silence was our own.

A dialer now tries a new connection beside the stalled one, and hangs up only after 4 s. It hears the old one until the new one has been welcomed, and the hello gets its own 3 s. That replaced the rule about remembering a hang-up.

| Simulated, three seeds each | Before | Dialing beside | And hearing the old one |
| --- | --- | --- | --- |
| Failovers with 400 ms at each machine | 53, 65, 22 | 0, 0, 0 | 0, 0, 0 |
| The worst extra wait in those runs | 5.0 to 9.2 s | 2.4 to 2.5 s | The same |
| Evictions among 60 stages after a sudden lag | 7, 14, 9 | 1, 1, 0 | 0, 0, 0 |

With 600 ms at each machine, which makes round trips of 2.4 s, no step ran twice. But 18 to 82 links were still taken for dead, and streams waited 5.5 s. Some limit must exist, since a silence of over 3 s has to be treated as a loss to keep the 5 s.

**Thin links are not mended.** Sending copies in flights took the runs with a false failover at 4 Mbit/s from four of nine to one. It would split the first megabyte of every link's copies into small exports, so it was left out. At 10 and 20 Mbit/s no simulated run had one. Neither did any with a permit of 1 s, for copies at 4 Mbit/s or activations at 1.

## A shortage of CPU

The test has about 140 real stages and 12 gateways on three cores, and leaves them one for 12 s. Such a fleet either keeps going or stops altogether, because leases lapse. 4184008 stops too when it has about a fifth more stages. Counters on every frame and dial showed what had been added since.

| Cause | Change | By itself |
| --- | --- | --- |
| Asks and vouchers were 42,600 of 128,000 writes | A holder asks a bare majority, in turn, and a juror that owes an answer half as often | 13.1 asks a second became 8.0 in the simulator, and the writes 16,000 to 25,000 |
| Holders asked whenever a renewal took over 300 ms | A slow renewal gives the next up to 500 ms more | 5.6 asks a second became 1.0 |
| Late jurors lost their seats | A roll call lasts while answers keep coming | 52 changes of jury became none |
| Rebuilds began when a witness had been silent for an eighth of a permit, and each dialed new neighbours | A witness gets four of its own round trips | 2,280 rebuilt positions became 45 |
| Each permit brought a bare acknowledgement if heartbeats were slow | It waits for the next heartbeat | 124 frames became 86 |
| A gateway refused requests from the moment that its lease lapsed | It accepts them until 2.75 s after a renewal, as 4184008 did | No 503 in a brief lapse |

The allowance in the last row had been deleted as needless with a jury. But a stall of the host holds up the jury too. That is the likely cause of 161 false 503s in one run of `real-speed`, whose logs were not kept.

With 100 stages and ten gateways, one run each, the worst wait was 2.1 s for 4184008, 12.2 s before these changes, and 2.5 s after. Only the second cut or refused requests.

**A larger fleet still stops sooner than 4184008.** The guess that the jury was the whole cause was wrong. With 144 stages on a busy host, the worst waits were these:

| Version | Worst wait, s |
| --- | --- |
| 4184008 | 1.8, 4.3 |
| With the changes above | 13.0, 14.4, 12.2 |
| Also with no checks of engines | 3.5, 5.9 |
| Also with no asks | 12.9, 4.4 |

The checks of engines are the largest cost that is left. With the fake model on one host, each stage computes two probes a second. They take about 5% of the stages' CPU, and add a sixth to the gateways' writes. Random panels examine a stage about twice as often as its 2 s require, and on one host every answer is repeated. They were not slowed, since that would let a wrong engine serve for longer.

On 32 quiet cores, fleets of 168 to 228 stages with one core each all stopped, whatever the version. Of ten runs each, requests were cut or refused in five for 4184008, seven before these changes, and one after. The worst waits were 9.0 to 14.5 s, 13.6 to 20.5 s and 13.9 to 14.4 s. With 240 stages they were about 14 s, 22 to 23 s, and 13 and 21 s.

These gained nothing that could be measured, and were dropped: counting a holder with no lease as strain, asking no witness just after the gateway's own stall, and slower heartbeats while either end has no lease.

## Juries in a new fleet of cells

Gateways drop their links to other cells 30 s after a deal. Each goodbye brought a roll call, which seated another gateway that was about to leave. With 2,016 simulated stages that made 14,800 changes, and up to 4,317 in a second.

A gateway that only goes to another cell still vouches. So its goodbye now says that it stays, and it keeps its seat until the next regular roll call. Those calls have a phase for each holder. News brings an early call only if the jury would change, which made the list of known gateways needless. With 672 stages there are now 702 changes, and at most 73 in a second.

| Simulated with 672 stages and 28 gateways | Jury's frames a second | Most from one node | Writes beside renewals |
| --- | --: | --: | --- |
| Calm | 700 | 35 | None |
| A third of the machines are cut off | Up to 1,600 | 18 | A mark and a release for each stage, and its jurors' acknowledgements |
| They return | 1,700 | 66 | A claim and two changes of jury for each |
| No directory | 10,600 | 400 | None |

## Starved and throttled machines

Six starved machines of nine kept their work, since a majority had to be better. A quarter is now enough, once the shortage has lasted 300 ms. First tokens take 0.9 to 1.9 s at the 99th percentile, in place of 7.8 to 10.5. One of 20 such runs had 34 failovers, which were not traced. Without the 300 ms, starving every machine caused up to 114 handovers in place of 59. With eight of nine starved, first tokens still take 10 s, since the fleet lacks the CPU.

In a fleet that is throttled everywhere, a holder sees a stall only if one of its timers is due. Reports now say whether there was any, and such a machine does not count as better for 3 s. Needless handovers fell from 59 to 243 a run to at most 23. Comparing only the latest reports did not help.

## Resuming a lapsed lease

With no directory, a 2 s stall of the network or of a lone gateway pauses the fleet until the directory returns. Commit 0ff929b8 lets a jury resume such leases. In the simulator, streams then go on within 1.5 s of the end of a 3 s stall, with one to seven gateways. It was reverted for three reasons.

- The model finds it safe only while the directory does not forget. After members have all started empty, an old epoch can return once a newer one has come and gone. Forbidding it during a change of jury removed one such trace, and the model found another.
- It needs three more rules: a stage that paused stays fenced, a juror that hears the directory refuses, and so does one that has just woken.
- Holders with no lease go on asking. In a deep shortage, that took the jury's writes from about 18,000 to 23,000.
