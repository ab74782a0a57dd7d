# Moves and overlapping drains left streams with no copy

**Found by** a model developer, with the simulator's runs of long histories.

**How it showed.** With two replicas, a move dropped the standby or used it up, and a kill just then cost 12 s. So did two drains at once, the heir's death in a drain, and a copy that took over 15 s.

**Cause.** The gateway heard of the drain before the successor had answered, and saw no third holder. A standby was kept only while the stream's own holder was serving. A reserve always ended with the spare.

**Fix.** A drain waits a second for a successor, also if the only other place is on the stream's machine. A standby that is needed is replaced before its stream moves. A reserve takes the place of a spare that is lost or has run out of time. A reserve is waited for until it has caught up, and no race of rebuilds drops it.

**Tests.** `TestAMoveAmongTwoReplicasKeepsAStreamProtected`, `TestAStreamStaysProtectedWhileItsHolderAndItsStandbyBothDrain`, `TestALostHeirCostsADrainNoCopy` and `TestACopyThatOutlastsADrainGoesOn`.

**Cost.** A drain of long streams with no third holder takes a second more.

**What failed.** Stopping each reserve once it was within the limit let five stop together, at 5.6 s in all.
