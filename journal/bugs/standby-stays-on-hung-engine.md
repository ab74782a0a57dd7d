# A standby stayed on a hung engine

**Found by** a model tester. It came with [an earlier fix](long-call-drops-standbys.md).

**How it showed.** With three replicas in two zones, a standby's engine hung in another request's call. When the stream's holder was killed 10 or 18 s later, the stream waited 12 s, though the third replica was healthy.

**Cause.** A standby on a stuck holder was treated as one on a slow holder, which moves to no place that shares the stream's machine or zone. But a hung engine protects against nothing.

**Fix.** It leaves a stuck holder for any place.

**Test.** `TestAStandbyLeavesAHungEngineEvenForItsStreamsMachine`.

**Cost.** If the call does return, the standby is copied a second time, and until then shares the stream's machine or zone.
