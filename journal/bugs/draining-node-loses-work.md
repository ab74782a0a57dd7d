# A draining node that lost its lease failed all its work, and exited 0

**Found by** two model testers (reports "core" and "operator").

**How it showed.** After SIGTERM, a pause of 3 s or a cut from the directory ended the node. A gateway's streams failed at once, and those of a stage with no peer stalled.

**Cause.** Announcing the drain turned off claiming again, and a lost lease counted as an ordinary end. The simulator did the same.

**Fix.** A node claims its name again until it leaves, marked as draining. If the name is taken, a draining node takes any free one. An error from that claim is tried again.

That is not enough for a stage, which drops its bindings with its lease, and so looked drained. It now remembers the generations that lost a binding on it without having ended. It stays until each is bound again, a gateway names a peer that serves, or it has had a name for 5 s. For a gateway that is frozen, and not dead, it waits 30 s. That also covers a gateway's long pause, a failed call and a resume.

`baton drain` took the end of the lease for the end of the process. It now asks the process itself, and gives a silent one 30 s.

**Tests.** `TestDrainWaitsForAProcessThatHasLostItsLease`, `TestADrainingGatewayOutlivesItsLease`, `TestADrainingStageWithNoPeerOutlivesItsLease`, `TestAFailedClaimDoesNotEndANodeThatHasServed`, and in the simulator `TestADrainingStageWithNoPeerFinishesItsWork`.

**Cost.** A stage that no gateway tells of a peer drains for up to 5 s more after it has lost a generation, or a resumable stream's client has hung up.

**What did not work.** Waiting 30 s for every lost generation held up the last stage of a cluster that was stopped soon after a gateway's death. The referee found that. And the first fix kept the draining mark apart from the record, so a gateway's next opinion of its stages wiped it (`TestAnAnnouncementOutlastsOtherChanges`).

**Left as it was.** A node whose `--drain-timeout` runs out still exits 0. The operator asked for that end, and a supervisor would start a failed node again.
