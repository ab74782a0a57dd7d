# A healthy stage gave up a step because its reader was cut off

**Found by** the referee's scene `full`, seed 7711.

**How it showed.** With memory short, one stage was cut off from all other stages. In five generations the healthy stage before it was replaced too, and its heir ran the last step again. `baton audit` reported that no fault explained it.

**Cause.** Of a dead link's two ends the reader goes. The source goes, and gives up the output that it cannot deliver, only if the reader has nowhere to go, which was inferred from its still serving. But the reader's only peer had just dropped its standby for lack of memory, and such a peer is not asked again for 100 ms. In that time the source left. The reader then moved after all.

**Fix.** A reader whose peer is yet to be asked again does not count as having nowhere to go (`undeliverable` in steer/reconcile.go).

**Test.** `TestTheSourceOfAHolderThatIsCutOffKeepsItsSteps`. Widened to 80 seeds, 8 failed before the fix and none after.

**Cost.** If the reader really has nowhere to go, its source leaves up to 100 ms later.

**Why the simulator missed it.** It tells the checker that a cut hit both ends of every blocked link, so the source's loss was excused. The referee lists only the stage that it cut off. The new test therefore looks at the record itself.

**Wrong guess.** That the standby had been dropped for the dead link. The record's cause showed that its holder gave it up.
