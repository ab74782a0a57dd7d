# A slow link to the leader stopped the cluster

**Found by** a model tester (report "directory").

**How it showed.** With 350 ms each way to the leader, no renewal committed in time, and nobody called an election.

**Cause.** Heartbeats still came regularly, only late. Leadership moved only for a slow disk.

**Fix.** The leader times a round trip to a quorum twice a second. After three in a row of over 150 ms, it gives way to a member that reports being near a quorum.

**Test.** `TestALeaderBehindASlowLinkGivesWay`.

**Cost.** Four more small calls a second among three members.

**What did not work.** Raft abandons a transfer of leadership after one election timeout, which a slow link outlasts. So the leader falls silent if the transfer is not done at once.

The first version remembered every member's last answer for good. A model tester killed one and slowed the link between the rest, and each leader in turn gave way to the dead one. Only the last survey that got any answer counts now (`TestALeaderGivesWayOnlyToAMemberThatStillAnswers`).
