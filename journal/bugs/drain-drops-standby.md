# Draining a standby's holder left its streams with no copy

**Found by** a model tester (`core2`).

**How it showed.** The holder of a long stream's standby drained in 0.1 s. A kill of the stream's own process just then cost 10 to 11 s. The referee's scene `heavy` showed the same after a standby's holder was judged slow.

**Cause.** A spare on a draining or slow holder was dropped at once, and only then did a new one begin. The earlier fix for drains covered only the stream's own holder.

**Fix.** If the stream would be over the limit on exposure without it, the standby stays, and so holds the drain open, until a reserve on a third holder has caught up. It goes at once if no holder could take a copy.

**Test.** `TestAStandbyOutlastsItsHoldersDrainUntilAnotherHasCaughtUp` and `TestAStandbyOnASlowHolderIsKeptUntilAnotherHasCaughtUp`. `TestAStandbyThatCannotBeReplacedHoldsNoDrainOpen` and `TestASlowCopyHoldsADrainOpenOnlySoLong` show that the drain still ends.

**Cost.** Such a drain takes as long as one copy, 7 s for 100,000 positions on a busy machine, and waits up to 15 s for it. A copy that takes longer goes on after the drain, with the stream exposed meanwhile.
