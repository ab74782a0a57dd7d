# A crash just after a promotion left two sound disks with no quorum

**Found by** a model tester, after it had been [seen in a test](old-machines-boot-first.md). a027db7 has it too.

**How it showed.** A member joined on an empty folder. As soon as all three served, all were killed, and all but the leader started. They made no quorum until the third came.

**Cause.** Raft counts votes by the changes of members that it knows to be committed. etcd writes the commit index only with the next entry, and the database every 2 s. In each of six runs a log had the promotion, and a commit index one short of it. So the survivors took the new member for a learner, and needed the leader. A removal had the same gap.

**Fix.** A member flushes its log as soon as a change of members is committed. One that has joined serves only once it and each running voter that it hears have done so, or after 5 s. The index that a member reports is now one that its disk has: etcd applies entries while it writes them.

**Tests.** `TestAVoteCountsAfterACrashOnceItsMemberServes`. `TestAMemberThatOnceStayedOutCountsLikeAnyOther` no longer lets the disks settle.

**Cost.** One flush for each change, and about one more survey, 40 ms, for each join.

**What did not work.** The flush alone. The leader and the new member can be done before a follower with a slow disk.

**What is left.** For half a second the follower's notes name only the leader as its witness, so after such a crash it waits 10 s before it resumes. Members of the last release flush nothing early.
