# A whole zone's loss: streams before copies

## The problem

With quicker verdicts, a zone's loss in `zone-with-proxies` still cost 675 to 5,179 ms, and `zone-loss` 1.87 s. No run had been traced. The simulator could not play a zone with its gateways, since its clients took 2.5 s to notice a silent one.

It now plays a proxy's choices, and prints what happened to each fault's worst stream. `cell-with-proxies` is one cell of the target fleet. Its worst stream waited 1.2 s, and was always a resume. The messages of that second showed four causes.

| Cause | The rule that was missing |
| --- | --- |
| A witness's miss was thrown away if its answer came over 80 ms late. The survivors of a zone are that late. Resumes then had dead stages judged anew, and first verdicts fell back to 1.7 s | A late miss counts in a silent zone, and for a stage that has been given up already. Rounds of those questions overlap, since resumes keep coming |
| Two thirds of all standbys were made again at once. That kept the survivors 80% busy, where the takeovers needed 48% | New standbys and moves for balance wait while over a twentieth of a gateway's streams are stopped, for at most a second. Those that the 5 s promise needs still go |
| Each turn of a gateway sent every holder its own batch of questions, and took as many answers | The burst before they gather is 512 messages, not 4,096 |
| A stage that a gateway did not use was judged only once a resume asked for it. The resume bound it first, and so gave it a permit that the verdict had to wait out | All stages of a silent zone are judged at once, and no resume is bound to them |

A test of a flapping zone then showed a fifth. An idle stage's permit was chosen at its last report, and one from a hiccup stayed at 1.6 s for as long as the stage was idle. It is now reviewed at each look.

## What each gained

The worst extra wait in ms, in the simulator at `-scale 0.25`, on seeds 1, 2 and 3. That scale makes each message four times as dear, and so flatters the third change.

| Version | Waits |
| --- | --- |
| Before | 1,183; 1,191 |
| Only copies wait | 1,123; 1,168 |
| Only late misses, and the smaller burst | 1,139; 1,095; 831 |
| Late misses, and copies wait | 1,071; 756 |
| All three | 783; 799; 633 |
| And the zone is judged whole | 667; 797 |
| And the idle permits, with [resumes that go forward](a-resume-goes-forward.md) | 657; 589; 459 |

So no change gains much alone: the worst stream pays whichever cause is left. With 100 ms added to every answer from just after the loss, late misses alone turn 1,985 ms into 739. That is very likely what `zone-loss` had met on its busy host.

## On real processes

Single runs on 32 cores, shortened to 44 s. The busier the host, the busier the stages were before the fault.

| Workload | Stages busy | Worst extra wait, ms | Goal |
| --- | --- | --- | --: |
| `zone-with-proxies`, the zone, before | 77% | 812 | 600 |
| After | 50%; 84%; 93%; 99% | 387; 610; 951; **7,600** | 600 |
| A gateway machine, in those four runs | | 500; 473; 389; 814 | 400 |
| `lossy-cell` in the simulator, seeds 21 to 23 | | 377; 302; 325 | 500 |
| `zone-loss`, a power loss and a cut | 51% | 472 and 490 | 450 |
| `machines-lost`, before these changes | 78% | 733 for a power loss, 1,051 for a freeze | 300 |

- **The run of 7,600 ms broke the promise of 5 s for 14 streams.** Its host withheld so much CPU that the stages were full, and refusing, before a third were lost. Its verdicts came within 0.75 s. The longest waits were of streams of 5,000 to 16,000 positions, some of which a peer then rebuilt. The earlier 5,179 ms with refusals was on such a host too.
- The 951 was one resume, which had 3,339 positions to compute again. The next waited 608.
- `machines-lost` has twelve stages on a core, for eight gateways. Its permits are then 770 ms, to keep heartbeats cheap, and verdicts took 250 to 880. One heartbeat for each machine would cure that.

## What stands in the way

- **A resume costs its gateway 1.5 to 2 ms of CPU,** with its search and its standbys. So 480 of them take four cores 160 to 300 ms. The profile is flat: HTTP 36%, of which reading the request is a sixth; the node's turns 36%; the collector 10%.
- **A resume loads its standby only after its search.** The standby declines the first launch, and the stream is launched again. Loading during the search would save about 150 ms in the simulator. It was not built.

## What failed

- **Giving the suspect more time after a late miss,** for a machine that is silent by itself, changed nothing: the same lateness already lengthens its permit. Such a loss with 100 ms added still costs 1.2 s.
- **Hanging up first on the streams that had waited longest** should save up to one token's time. The order did not outlast Go's scheduler, and the oldest were still among the last. Commit e81cf1f3 has it.
- The first guess was that the copies alone were the cause, since they were most of the work.
