# A standby stayed on its stream's own machine

**Found by** a model tester (`core`).

**How it showed.** A standby was remade while the other machine was away. That machine came back, and the loss of the first still cost 14 s.

**Cause.** A standby's place was never looked at again.

**Fix.** Each round, a standby that shares its holder's machine or zone moves if a safer holder has appeared, a few at a time. Until then `baton_gateway_exposed_generations` counts it.

**Test.** `TestAStandbyLeavesItsStreamsMachineWhenAnotherJoins`.

**Cost.** While it is copied again, the stream is exposed to the loss of its process.
