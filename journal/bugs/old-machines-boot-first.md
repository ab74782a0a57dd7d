# Old machines that knew of a move founded a directory after a loss of power

**Found by** a model tester, while checking the fix for [old machines](old-machines-found-a-directory.md).

**How it showed.** Two of three members had moved. Their old machines ran with empty folders, and stayed out. All five lost power, and the old two booted a second earlier. They founded a second directory, and a name had two holders.

**Cause.** That a namesake had been heard was kept only in memory. After a restart the old machines passed for voters that had lost their disks.

**Fix.** A member that hears another process in its seat notes that in `lost-seat.json`. From then on it answers no survey and starts nothing, until it meets a leader. This also holds for old folders that were kept, if the leader has no place for them. The note counts only at the address where it was written, and not for a folder that moves with its data.

**Tests.** `TestOldMachinesThatKnowOfTheMoveStayOutIfTheyBootFirst`. `TestAMemberThatOnceStayedOutCountsLikeAnyOther` checks that the note goes.

**Cost.** One more file, which earlier releases ignore. If a process that stayed out is to help found a new directory, its folder must be emptied. Its log says so.

**Not chosen.** The stored voters alone cannot tell: a copy that is meant as another directory also has its name at another address.

**What is left.** An old machine that never heard its namesake run has no note.

**Seen on the way.** The second test at first killed all members at once after the promotion, and restarted two. In about half of the runs they made no quorum, with this fix or without. That was [another bug](crash-after-promotion.md).
