# A gateway that had moved to another cluster later took its old fleet along

**Found by** a model tester, who was checking [an earlier fix](start-again-redoes-steps.md). That fix caused it.

**How it showed.** A gateway moved, with its folder, to a new cluster whose first start was not confirmed. When the old cluster's members were later down for 12 s, all its nodes followed for good.

**Cause.** The gateway asked them for as long as its own directory was closed, though they answered that theirs still renewed them.

**Fix.** That answer ends the asking, once a lease has passed since the gateway began. Before then a lease may only have outlasted its directory.

**Test.** `TestAFleetWhoseDirectoryLivedOnDoesNotFollowInALaterOutage`.

**Cost.** None. Deleting the old view was rejected, since gateways of the old cluster may share the folder.

**Still open,** as `moved-gateway-takes-other-fleet`. A start of the moved gateway during such an outage still takes the fleet along: `TestKnownAGatewayThatMovesToAnotherClusterTakesItsOldFleetAlong`.
