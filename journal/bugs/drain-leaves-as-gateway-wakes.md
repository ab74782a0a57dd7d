# A draining stage leaves just as its gateway wakes, and steps run again

**Found by** a model tester, who tried the fix for [a drain that waited for an old instance](drain-waits-for-old-instance.md).

**How it showed.** A gateway was paused for 12 s, and a stage was drained meanwhile. It waited until the gateway woke, and left before all streams had come for their results. Up to 20 steps of 100 streams ran again.

**Cause.** The new instance's greeting ended the old one's standing as frozen. The stage then left that instance's streams to its peer, which did not have their results.

**Fix.** An absent gateway's streams are never left to a peer. They are waited for until they come, or for 5 s after the new instance has.

**Test.** `TestADrainWaitsForTheStreamsOfAGatewayThatWakes`.

**Cost.** A drain can take 5 s longer after a gateway's absence or death.

**What is left.** The audit counts such steps as following a hang-up, or not at all if the new binding never stepped. The test counts them itself.
