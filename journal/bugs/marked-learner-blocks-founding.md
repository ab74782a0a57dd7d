# Two disks lost in turn left three running members with no directory

**Found by** a model tester.

**How it showed.** One member returned empty, and the leader lost its own disk just before it would have promoted that one. No quorum ever came.

**Cause.** A learner marks its folder before it gets its vote. So it and the third member counted as a quorum, while in Raft nobody could be elected.

**Fix.** A marked learner that has run for 10 s, and whose voters can never have a quorum, gives up its data. A new directory then starts as usual.

**Test.** `TestALeaderThatIsLostBeforeAPromotionStrandsNobody`.

**Cost.** None. The wait is for a promotion that is in the log and has yet to be applied.
