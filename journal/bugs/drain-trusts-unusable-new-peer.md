# A drain trusted a new peer that no gateway had admitted

**Found by** a model tester.

**How it showed.** An operator started a stage, saw it `serving`, and drained the host of the only other replica. The new stage had lost its first vote, so every request then failed.

**Cause.** The directory shows a stage as serving until a gateway has published a lasting opinion, and the check for a last replica went by that.

**Fix.** The command asks the gateways which stages they have found fit. A peer that some gateway knows, and none has found fit, does not count. While one is still being tried, the command waits up to 4 s.

**Test.** `TestAPeerThatNoGatewayHasAdmittedIsNoReplica`, which failed without the fix. The tester's script passes.

**A second shape.** Another model tester drained the only gateway that could reach the peer. So a gateway at the place vouches for no stage: `TestAGatewayAtThePlaceVouchesForNoStage`. One that is cordoned elsewhere still does. This is the known issue `cordoned-gateway-vouches-for-peer`, shown by `TestKnownACordonedGatewayVouchesForAStage`.

**Cost.** That wait, which a drain can have twice. Each gateway's answer to the check lists its stages.
