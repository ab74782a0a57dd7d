# Replacing all members at new addresses split the fleet

**Found by** a model tester.

**How it showed.** The guide says to restart the nodes with the new `--directory`. Done one at a time, that ran steps twice, and in 2 of 8 runs failed streams.

**Cause.** Running nodes could never reach the new members, so each restart moved a node into a second fleet. Streams resumed there, away from their results, and the last old gateway lost its jury.

**Fix.** The first gateway that restarts tells the others. Its folder has its predecessor's view under the old addresses, which shows that an operator has moved it. It tells only the processes in that view, and only while the new directory is closed, as one that waits for a fleet is. A node follows only if its own members do not answer. The rest is an ordinary wipe.

**Test.** `TestAFleetFollowsOnlyMembersThatWaitForOne`.

**Cost.** If a gateway moves with its folder from a cluster in an outage to one with the same key and prefix that is closed, it takes its old fleet along.

**What lost, by argument.** Draining all old gateways first is an outage. A command that tells the nodes is one more step, and forgetting it gives the same split. Members cannot tell the nodes, since they may have no old disk, and have no transport.

**What is left.** A gateway with no `--history` folder tells nobody. A cluster whose members have host names never needs this.
