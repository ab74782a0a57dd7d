# A member with no witness left the directory without a quorum, for good

**Found by** a model tester.

**How it showed.** One member's disk was full, and the other two restarted over 10 s apart. Or the members stopped in turn, and the second was replaced in the list. Two healthy members then ran and never served. So did one that crashed just after the directory had shrunk to it. And members that stopped a second apart wiped the directory if the last came back late.

**Cause.** A member that no witness vouched for wiped its disk after 10 s and founded a new cluster, in the hope that the others would follow. One that cannot run does not, and the late witness resumed the old cluster. While the lists differed it could not found at all.

**Fix.** There is no second cluster any more. After the 10 s the member resumes like any other. If a quorum then forms that needs it, with still no witness, and its folder may be a copy, it empties the directory through Raft before it serves. [Lifted epochs](old-disk-repeats-epoch.md) make the moment in between safe, and any other disk too.

**Tests.** `TestALateWitnessStillKeepsTheNames`, `TestMembersServeAgainWhenTheOnlyWitnessIsReplaced`, `TestMembersThatStoppedInTurnKeepTheNames`, `TestTheMemberThatStaysSurvivesACrashJustAfterAShrink`.

**Cost.** A volume's snapshot with no witness now votes after the 10 s, where it used to cost a wipe. It repeats no epoch.

**Not chosen.** Having members say that they cannot run would miss a disk that hangs, or that fills a moment later.
