# Two histories met with no leader, and a name had two holders

**Found by** a model tester, checking [the fix for sleepers](sleeper-meets-other-history.md).

**How it showed.** C was down while A and B went on. A froze or died, B went back to an old disk, and B and C resumed. They then restarted just as A returned. A name had two holders, or B's sound disk was erased on A's word, or no quorum formed. A sleeper of the last release was let in in any case.

**Cause.** Both histories used the same terms and indexes, so Raft took them for one. What kept them apart was a list in memory, and a question that only a leader could answer.

**Fix.** A member that resumes with no leader first raises its term to the time in nanoseconds. The list, the question and the announcement are gone.

1. Histories part only when a quorum needs a disk that has forgotten something. Its member then has no leader to resume beside, so it raises its term, and takes part in no earlier one.
2. So no term is in both histories, and entries with the same term and index again have the same past. That needs no right clock: the term is also above all that are present, by a random step.
3. Once the new history has committed an entry, a majority has a later last term than the old one. Raft never elects a member with the old one again. The term is on every disk, also of the last release.
4. That leaves such a member as a follower. Raft compares nothing below a follower's commit index. So a leader sends a follower no entries, and confirms it no read, until it has answered once. If it has committed past the leader's first entry, that answer shows it. If not, what it acknowledges commits nothing, no read finishes there, and it goes on to refuse an index that it has accepted. The leader removes it in both cases. This asks nothing of the follower's release. A follower of this one [checks for itself](old-leader-admits-lost-history.md).
5. What a witness saw is a term and an index, so the lost history's word counts for nothing against the new one.

The term also tells each member that a quiet time is due, and a key says that it has begun. A restart no longer forgets that.

**Tests.** `fork_test.go`, `TestRandomRestores` by hand, `TestALeaderTellsALostHistoryByItsAnswers`, `TestAWitnessOfALostHistoryDoesNotCount`.

**Cost.** An election takes one more round trip. Terms have 19 digits. A member that restarts during an election waits for its end, 1.5 s at most, since its term would depose the winner. The member reaches etcd's transport and log by reflection. In return, a member that was away during a restart of the others keeps its disk, however late it comes.

**Not chosen.** A new cluster id for each revival would shut out members of the last release, and cost every absent member its vote. For copies alone it would leave snapshots open. A list of revivals on the disk would need a check on every connection, at both ends.

**What is left.** A member with a lost history is a bad disk, so with it and one dead member of three there is no quorum. If the member that is restored runs the last release, it raises no term.
