# A failover waits for a long call at the only standby

**Found by** the simulator: see [the earlier fix](long-call-drops-standbys.md). **Open.**

**How it shows.** With no disks, a stream's stage is killed while its standby's engine has 7 s of a call left.

**Cause.** The only state is inside that engine. A second copy needs a disk.

**Tried.** [Two earlier tries](../checking-changed-tests.md#a-second-copy-in-memory) kept it in memory, where it kept requests or first copies out. In b6d165a9 it counts as free everywhere, as cached prefixes do, and goes right after them. The test's stream then waits under 5 s. Of the 22 other scripts with no disks, four fail. They are about how an only copy is replaced, and get their only copy by having no disk.

It was taken back unfinished. Reports leave such copies out, so a gateway cannot see that they have taken the idle memory, and could make and lose one again and again. Those four tests also need another way to have one copy. With two replicas the wait would stay.

**Test.** `TestKnownAKillDuringAVeryLongCallWaitsBesideAnIdleReplica`.
