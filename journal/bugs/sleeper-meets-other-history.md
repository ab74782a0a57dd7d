# A member that slept through a restore gave a name two holders

**Found by** a model tester, checking the fix for restored members.

**How it showed.** C was down, and B went back to an old disk while A was frozen. B and C resumed, and A woke. Members panicked, or A and the others each granted one name.

**Cause.** Disks are compared only when etcd starts, and A never stopped. Raft spliced the two logs, whose terms were the same. With a snapshot that had always been so. Wiping through Raft, in place of founding a new cluster, opened it to copies too.

**The first fix,** [since replaced](spliced-logs.md). Whoever resumes with no leader exchanges nothing with the members that are absent, and has those that run do the same. A member that starts later takes that over. One that hears of it stops etcd, which ends it, and then passes the checks of a start.

**Test.** `TestAMemberThatSleptThroughARestoreCatchesUp`.

**Cost.** A member that was frozen or cut off while most others restarted restarts its etcd once. One that comes back over 5 to 10 s after such a restart starts empty.

**What did not work.** The first version let the sleeper back in as soon as it said that etcd was not running, which it says while it still hands over leadership. The tester's script caught that. Now only its own first survey after the stop counts. The script also showed that two members can shun each other, and that the one with a quorum must then stay. And a sleeper whose last checksum had been compacted passed, and hung for 35 s. It now passes only if there has been no revival since.

etcd's `CutPeer` panics the second time on a member that has joined since its own start. So the member pauses the peer itself, and has to reach etcd's transport by reflection.

**Not chosen.** Removing the absent members would cost one its vote after every ordinary restart of two. Comparing with a member that runs fails once the history has been compacted, which takes seconds.
