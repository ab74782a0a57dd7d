# A standby stayed on its stream's own machine

**Found by** a model tester (`core`).

**How it showed.** A standby was remade while the other machine was away. That machine came back, and the loss of the first still cost 14 s.

**Cause.** A standby's place was never looked at again.

**Fix.** Each round, a standby that shares its holder's machine or zone moves if a safer holder has appeared, a few at a time. The old one is kept until the new one has caught up. Until then `baton_gateway_exposed_generations` counts it.

**Test.** `TestAStandbyLeavesItsStreamsMachineWhenAnotherJoins` and `TestAStandbyIsKeptUntilASaferOneHasCaughtUp`.

**Cost.** A second copy for a while. A safer holder that has no room is asked every 2 s.

**What failed.** The first fix dropped the old standby first. A model tester (`core2`) showed that a join then made one kill cost 11 s, and that a newcomer with no room did so again every 2 s.
