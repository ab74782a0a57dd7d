# A move left one gateway with no stage

**How it showed.** A model tester moved a last replica to a port that one of two gateways could not reach. That one then refused requests.

**Cause.** A move used the readiness check, for which one approval is enough.

**Fix.** Every gateway that uses the holder must approve, and a silent one is waited for. Asking all to approve would never end in a fleet with cells.

**Test.** `TestAMoveWaitsForEveryGatewayThatMayUseTheHolder`.

**Cost.** Two questions to each gateway for each check.
