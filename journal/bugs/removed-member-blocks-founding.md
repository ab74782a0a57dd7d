# A removed member's disk kept the directory down for good

**Found by** a model developer, as a member that restarted in a loop.

**How it showed.** Three members became two. One of those lost its disk, and all three were started with the first list. No directory formed. The removed member started etcd many times a second, and was told each time that it had no seat.

**Cause.** Its disk still counted as a voter's, so a quorum seemed possible, and nobody founded a new directory. Only a leader could make it give that disk up.

**Fix.** A member that etcd stops as removed gives up its data if the others are no quorum, and every member that any of them knows of is present.

**Tests.** `TestARemovedMembersDiskDoesNotHoldUpANewDirectory` and `TestARemovedMemberKeepsItsDiskWhileAnyoneIsAbsent`.

**Cost.** None. While a member is absent, the removed one still tries again and again.

**Not chosen.** Giving the disk up at every removal. After three members have become one, the other two would then be empty, and found a second directory whenever they could not reach the first.
