# After a crash, the leading member never served, and nobody reaped

**Found by** `TestRandomFaults`, on two cores with the race detector: 5 of 28 runs under load.

**How it showed.** All members restarted in a directory's first seconds. Two served, and the third, which led, never did. Only the leader reaps and compacts, so that was for good.

**Cause.** Members compare hashes only if they were compacted alike. The first compaction is to revision 0 and drops nothing. etcd does not finish it after a crash, and then reports -1 where the others report 0. A follower is healed by the leader's next compaction, and a leader by nobody.

**Fix.** The two count as the same.

**Test.** `TestMembersAgreeThoughOneForgotTheFirstCompaction`. All of 28 more runs passed, and they met the difference about 90 times.

**Cost.** None.

**What misled.** The test's last report said that no member answered, but only because its time had run out.
