# Gateways and stages with no lease waited for each other

**Found by** model testers, in six shapes.

**How it showed.** With no directory, streams failed as `stalled` when a small zone's two gateways of seven died, or when the outage began before any jury was on record. One batch stream kept a gateway down for ten minutes. A gateway that woke from a pause missed a guest for 30 s. The small side of a split never served, though it had every stage. Nor did stages that had lost only the directory, once the gateways had restarted.

**Cause.** A gateway with streams became a guest only if every stage had a lease. A stage became one only when invited, and only a gateway with a lease and no directory invited.

**Fix.** No step may wait for one that waits for it. A stranded gateway now invites the stages at which nobody has a lease. A stage that has lost its jury and has not paused takes any invitation, since it keeps its state. The gateway then follows with its streams. A gateway also recalls where stages were at every start, and not only in an outage.

A stranded gateway invites nobody while a holder of one of its streams is silent. That holder may be well beyond a cut, so those streams still wait and fail, and run no step twice.

**Tests.** `stranded_test.go` in the simulator. `TestAFleetThatLosesItsJuriesTooPausesWithItsState` had pinned the wait for the directory, over 7 s. It is now 1.6 s.

**Cost.** A fleet that loses its directory and its juries for a second goes through guests' names, where it used to wait.

**What lost, by argument.** More seats for the larger zone only move the fault, since any jury of five can lose three. Letting any gateway become a guest costs stages that paused their state, and has one that is cut off take its clients back.

**What is left.** A gateway that has the directory invites only until each stage has one holder. A node that has no jury yet loses its name in an outage. This is the known issue `new-node-loses-name-in-outage`, shown by `TestKnownAStageThatHasJustStartedLosesItsNameInAnOutage`.

**Found later.** A model reader who checked the guarantees showed two more shapes in the simulator: [batch work](batch-work-keeps-side-down.md), and [a pause of a whole stage](paused-stage-needs-directory.md).
