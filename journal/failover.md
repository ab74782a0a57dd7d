# Failover that nobody notices

**The problem.** A stage with 300 generations holds about 15 s of recomputing. The measure is the worst extra
wait of any stream. Figures are single referee runs on an idle 32-core machine, at 9d6dca5 with a 300 ms permit.

**The baseline** is **1dc0936**: the first commit that kept the promises on `smoke`, `peak` and `herd`. It
already has standby copies, because drains and moves copy state too and both were built together. The first
commit that ran end to end, a121b4f, collapsed under load ([overload](overload.md)).

## Against the two obvious designs, on `herd`

Both are in 9d6dca5, behind `OBVIOUS_FAILOVER`, and the next commit removes them.

| Design | Kill | The heir dies too | Neighbours | Verdict |
| --- | --: | --: | --: | --- |
| Wait for the lease, then dump everything on one peer | 14,972 ms | 28,454 ms | 28,454 ms | Broken: 284 failed, 1,261 late |
| Recompute the whole request on another replica | 7,383 ms | 7,146 ms | 7,936 ms | Broken: 261 late |
| Rebuild only the lost stage, spread by cost | 2,186 ms | 1,159 ms | 1,840 ms | Kept; 2 refusals |
| The same with standbys by budget (1dc0936) | 273 ms | 267 ms | 524 ms | Kept |

Redoing the lost step costs 235 ms by itself, and two lost neighbours may each redo one.

## Standby policies, on `peak`

| Policy | Kill | Freeze | CPU a step | Memory | Bytes on the wire |
| --- | --: | --: | --: | --: | --: |
| Never | 724 ms | 762 ms | 382 µs | 12.7 GiB | 5.2 GB |
| Always | 275 ms | 443 ms | 394 µs | 22.8 GiB | 18.2 GB |
| By budget (the default) | 262 ms | 493 ms | 374 µs | 22.8 GiB | 17.9 GB |

The CPU differences are within the noise: copying a position takes a hundredth of computing it. At `peak`, budget
and always are the same policy, since nearly every generation is longer than its allowance. Budget wins where
copying is dear: with 8 KiB activations and a cheap model, it copies nothing.

The first guess for the budget was 150 ms a peer. That would use up all of the 165 ms that `peak` leaves beside the
redone step, so it is 25 ms; I did not measure others. The starting design sorted generations, longest first. An equal
allowance for each gives the same bound with no sorting and no agreement among gateways, and doubles as the copy's lag.

**Not done:** sending a step's output to the standby before its delay is over. That would remove the 235 ms, but only
because the fake model has its answer early. A real one does not.

## Permits

On a small quiet cluster a freeze cost 0.14, 0.31 and 0.63 s with permits of 150, 300 and 600 ms, with no false
failover at any, nor in five minutes of delay and loss ([many machines](many-machines.md)). The default went from 300 to
200 ms, and then to 120, which leaves a holder 80 ms of slack. A freeze is the worst fault in `peak`, and all that it costs beyond the redone step is the permit.

Three seeds each, in turn on one 32-core machine. The first pair of runs shared its host with other work, and is left out of the table: at 200 ms
it missed most goals and `churn-1000` collapsed ([overload](overload.md)); at 120 ms, as that eased, `churn-1000` waited 4.1 s.

| Permit | `peak`: freeze | `real-speed`: freeze; CPU a step | `churn-1000`: p99; worst |
| --- | --: | --: | --: |
| 200 ms, or 1.5 ms for each of a gateway's links (7698a92) | 372, 400 ms | 233, 194 ms; 30.2, 30.3 µs | 74, 33; 870, 362 ms |
| 120 ms, or 0.8 ms for each link (d708286) | 346, 296 ms | 146, 129 ms; 32.6, 31.2 µs | 145, 101; 1,087, 1,129 ms |

So short permits pay with 160 stages, and cost with 1,000. A small gateway of the large fleet has as many links as the largest gateway of
the small one, so links cannot tell the two apart. The permit now grows with the fleet: 120 ms for 160 stages, and 300 ms from 400 on.

## Losing a gateway at peak

About 1,500 clients resume at once. Measured with `baton chaos --preset peak` on 24 cores:

| Version | Worst extra wait |
| --- | --: |
| Each stage clones the old state | 10,028 ms, and 1,624 false failovers |
| It takes the state over, if the old owner is out of touch | 1,207 and 2,850 ms |
| And new standbys wait 1 to 4 s | 1,180 ms in the first such fault; see [that release's figures](first-release-figures.md) |

I had thought a clone cheap beside a rebuild, and it is. But 6,000 clones and 6,000 new standbys touch 5 GB of fresh
memory at once. The state usually has one position more than the client can vouch for, which is why I first cloned a
prefix. That position is now kept, and counts as the step once the same input arrives. The simulator found that state
with such a position could be taken over a second time, and give wrong tokens (seed 68474, 1 in 200,000). It also found that
a live owner could look out of touch, so that its generation needlessly failed over (seed 4078606, 1 in 1,000,000). I first blamed the
reconnect after a rename, which could do the same and is now excluded. The cause was a limit on silence of three report intervals, or 30 ms
before the first permit. It is now 1 s.

### The token under way

That still left 1.4 s at the median, and 6.7 s at worst. I had put it down to the herd, and planned to pace resumes and reuse the old standbys.
Then a quarter of `peak` on 8 cores showed 500 ms for a gateway with only ten streams, so it was no herd. The audit record gave four causes:

| Cause | Cure |
| --- | --- |
| A kept position began its step delay again | It waits for the rest of the old one |
| A resume that came before the stage saw the hang-up read a copy, which had no kept position, so the whole token began again | Copies keep it too |
| The gateway, busy with resumes, suspected a holder and passed over its state. It also counted reused prompts as backlog | A suspect that has not lost its work is tried, and reuse costs nothing |
| A stage had moved since the last cursor, or turned round on its way, so the resume recomputed it at a prompt's priority | Cursors name the destination one token before the move, and a generation gets one new home at a time |

| `baton chaos --preset peak --replicas 10 --streams 1500 --ramp 70s`, 8 cores | Gateway kills | Worst extra wait of each |
| --- | --: | --: |
| cbee5f1 | 12 | 228 to 1,732 ms, median 885 |
| With the cures (56810a8), among joins and lost replicas | 8 | 31 to 279 ms, median 79 |

Not done: giving a resume's recomputing a rebuild's priority. Anyone can forge a cursor, and real rebuilds would wait behind it.
Not done either: reusing the old standbys. So a resume whose stage died with its gateway recomputes that stage, 6.4 s for 131,072 positions.

## A gateway that is cut off

It went on sending keep-alives, as the API promises, so its clients waited up to 29 s beside healthy gateways. Now it cuts resumable streams with no
error event, which every client that resumes already takes for a death. Stopping the keep-alives whenever there is no lease was simpler, but
a lost quorum would then have thrown away every stream's state.

The first rule sent streams away whenever all holders were silent. In the simulator, with the stages at fault, two gateways passed a client
between them for ever (seed 22085). Keeping streams that had no token yet ended that, but the independent check then found that such a
gateway went on accepting requests, and holding them. Refusing while a stage is out of reach cures both.

## Several machines at once

A partition of five machines cost 2.4 s. With 8 of 40 machines cut off in the simulator, twelve draws:

| Version | Worst extra wait |
| --- | --: |
| The owner doubts itself for 1.2 s | Over 1.1 s in eleven, 1.34 s at worst |
| For two permits if most machines answer, and it prefers heirs that it hears | 0.34 to 0.58 s |

Permits also grew to four times the slowest recent round trip, so one pause of a second made the next freeze cost 2.4 s, for about 15 s.
A delay now has to come twice for that. The price is 3% more failovers over the simulator's seeds, many of which add lag.
I then tried to keep the old rule for links where delays recur. In namespaces, with 50 ms of delay and 2% loss each way for five minutes,
100 streams, and one run each at permits of 200 and 120 ms:

| Margin | Healthy stages that lost their work | Worst extra wait under loss | After six freezes |
| --- | --: | --: | --: |
| Four times the peak, if delays recur (75086cf) | 1 and 0 | 1.5 and 1.9 s | 2.1 to 3.0 s |
| Four times what came twice (chosen) | 3 and 4 | 1.5 and 1.1 s | 1.4 to 2.2 s |

No request failed. A link that has been silent for over a second is better left than waited for, so the false alarms shorten waits.

## A long generation with no standby

At a121b4f, `long-context` had waits of 4.7 and 6.9 s after kills. I did not catch it in the act. A move replaces a
generation's standby, which leaves it exposed for a moment, so generations that take over 1 s to rebuild now make no optional moves.

## A stage's loss just after a gateway's

A run of 70 faults at 6fec480 had shown 287 ms for a kill and 494 ms for a gateway's death, and the README quoted such short runs. One of 395 faults, at 2d3f6be, showed 653 and 1,781 ms.
The medians hardly moved, so the short run had probably only missed the tail. The five worst kills and freezes all came 4 s after a gateway was lost, when its resumed
generations are still waiting for new standbys. That was not traced. Letting a resume adopt the old standbys is the next thing to try.
