# A gateway that knew only a leaving stage missed its successor

**Found by** a model tester, as a lead, and shown by random scripts in the simulator.

**How it showed.** A model's only process was moved while one gateway's watch lagged. A resume there went back to the old process, which ran the successor's steps again.

**Cause.** Gateways tell their oldest holders of all stages, for just such a search. They passed over those that were leaving, and the lagging gateway knew no other.

**Fix.** They also tell the oldest of those, up to four in each zone.

**Test.** `TestALeavingStageIntroducesItsSuccessor`.

**Cost.** Up to twice as many introductions during a drain.
