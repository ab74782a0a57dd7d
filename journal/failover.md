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
200 ms, which leaves a holder 133 ms of slack. A gateway with hundreds of links stays at 300 ms, for the heartbeats' CPU.

## Losing a gateway at peak

About 1,500 clients resume at once. Measured with `baton chaos --preset peak` on 24 cores:

| Version | Worst extra wait |
| --- | --: |
| Each stage clones the old state | 10,028 ms, and 1,624 false failovers |
| It takes the state over, if the old owner is out of touch | 1,207 and 2,850 ms |
| And new standbys wait 1 to 4 s | 1,180 ms in the first such fault; see [performance](../docs/performance.md) |

I had thought a clone cheap beside a rebuild, and it is. But 6,000 clones and 6,000 new standbys touch 5 GB of fresh
memory at once. The state usually has one position more than the client can vouch for, which is why I first cloned a
prefix. That position is now kept, and counts as the step once the same input arrives. The simulator found that state
with such a position could be taken over a second time, and give wrong tokens (seed 68474, 1 in 200,000). It also found that
a live owner could look out of touch, so that its generation needlessly failed over (seed 4078606, 1 in 1,000,000). I first blamed the
reconnect after a rename, which could do the same and is now excluded. The cause was a limit on silence of three report intervals, or 30 ms
before the first permit. It is now 1 s.

## A long generation with no standby

At a121b4f, `long-context` had waits of 4.7 and 6.9 s after kills. I did not catch it in the act. A move replaces a
generation's standby, which leaves it exposed for a moment, so generations that take over 1 s to rebuild now make no optional moves.
