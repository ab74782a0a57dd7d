# Losing a deep replica cost over 5 s

**Found by** a model tester, as a lead. The simulator showed it.

**How it showed.** A model has 80 stages, calls of 30 ms, and activations that outweigh its state. A token takes 2.4 s. When the whole replica of a lone stream was lost, the next took 7.6 s.

**Cause.** Each standby was allowed to lack some hundreds of positions, as if it were the only one lost. But no heir can recompute them before the one in front has, and a new engine takes three calls for so many. Those added up over the stages.

**Fix.** With large logs, all stages share the time that a standby may be behind, less two calls each. In a deep pipeline that is none, so standbys get every position.

**Test.** `TestLosingADeepReplicaCostsUnderFiveSeconds`. The wait is now 2.5 s with 80 stages, and 4.0 s with 128, whose tokens take 3.9 s.

**Cost.** Such a model makes an export for each token, or for as many as have come since the last.

**What was not enough.** Starting a refill from a copy of the state left the wait as it was.
