# Restarts close together wiped the directory, or stopped it for good

**Found by** a model tester (reports "directory" and "review").

**How it showed.** Five members, each restarted once within a quarter of a second, started a new incarnation or never had a quorum again. With three, one loss during another's restart took the quorum. A member whose disk hung kept any other from coming back.

**Cause.** Every restart beside a leader threw the disk away and joined under a new id, so each was a change of membership with a window in which the vote was gone. A member was believed when it said that it led, and one whose disk hangs never learns otherwise.

**Fix.** A member resumes from its disk unless a check fails or the leader has no place for its id. Only a leader that shows a quorum counts as one. With no leader, a member resumes if it completes any set of voters that somebody remembers.

**Test.** `TestRestartsGiveUpNoVote`, `TestAMemberRestartsBesideALeaderWhoseDiskHangs`, `TestDecideWithNoLeader`. `TestADiskThatLacksItsLastWritesJoinsAgain` guards what the wipe used to hide.

**Cost.** A restart reads and rewrites the database.

**What did not work.** The witnesses' notes are half a second old, which is not enough beside a live leader: Raft panics if a follower has less than it acknowledged. So the leader is a witness too, with Raft's own figures. Should etcd still panic before it serves, the folder is marked as empty first, so it happens once.
