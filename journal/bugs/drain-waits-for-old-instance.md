# A drain takes over 30 s after a gateway's short outage

**Found by** a model tester, as a lead, and then shown in the simulator.

**How it showed.** A gateway was cut off for longer than its lease, and came back. A stage that was drained soon after waited 30 s, with nothing to do.

**Cause.** The gateway had become a new instance, and the end of its old connections had not reached the stage. So the stage took the old instance for frozen, and waited for those of its generations that were not bound there again.

**Fix.** An instance is not frozen once another has come with its name and from its address.

**Test.** `TestADrainDoesNotWaitForAGatewayThatIsBack`.

**Cost.** None.
