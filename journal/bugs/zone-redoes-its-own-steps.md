# A zone that was cut off ran its own gateway's steps again

**Found by** a model tester: three steps in two runs, at stages that their gateway could always reach.

**Cause.** A stage starts no call that its lease will not outlast. But the next stage's lease may end first, and then that never runs the position. If the cut heals before both have become guests, they start anew, and the result is gone. Only resumable streams on the smaller side had been paused in time.

**Fix.** A gateway gives no stream new input in the last three tenths of its lease, or the last 2 s if that is less. Its stages' leases end within a fifth of a lease of its own, so steps that are under way get through. The pause on the smaller side now holds for all streams too.

**Test.** `TestAZoneThatIsCutOffWithItsGatewayEndsItsStepsInTime`. In the simulator, eight cuts of 2.5 s ran six steps again before, and none after. On real processes, a minute of cuts of 2.6 s did so in seven requests before, and in none after. The checker had missed it, since it counts a position as safe once the next stage has received it.

**Cost.** Streams stop up to 0.6 s before a lease ends, also if a late renewal then saves it.

**What is left.** A token or a prompt that takes longer than that to pass all stages can still be under way. That is part of `cut-off-zone-redoes-step`: `TestKnownAZoneThatIsCutOffRedoesASlowStepOfItsOwnGateway`.

**What lost, by argument.** A longer margin at the stages cannot help, since the first does not know the second's lease. A stage that keeps its results when it loses its name would deliver those of an older epoch.
