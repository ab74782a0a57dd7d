# A standby moved to its stream's machine, or stayed there

**Found by** a model developer, with the simulator's runs of long histories.

**How it showed.** The loss of a machine would have cost 7 to 14 s, though another machine had a healthy peer.

**Causes.** A standby whose holder was in trouble for a moment moved to any other peer. And one that had been told to get ready for a move was never tended again, if that move was called off.

**Fix.** A standby on a holder that stays moves only to a place that is as safe. Any standby of a healthy holder is tended.

**Tests.** `TestAStandbyOnATroubledHolderDoesNotMoveToItsStreamsMachine` and `TestAStandbyLeavesItsStreamsMachineAfterAMoveIsCalledOff`.

**What did not work.** Freezing the standby's holder to make it slow. That loses the standby, which is another story.
