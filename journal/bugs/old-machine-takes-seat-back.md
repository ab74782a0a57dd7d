# An old machine took its seat back if it booted before the moved member

**Found by** a model tester, while checking [an earlier fix](old-machines-boot-first.md).

**How it showed.** A member had moved, and its old machine ran and stayed out. After a loss of power the moved member booted 3 s after the rest. The old machine had joined by then, so the real one erased its sound disk and stayed out.

**Cause.** The minute that a second process waits was kept only in memory, and its note counted only while there was no leader. An old machine whose folder was as the move left it had no note at all.

**Fix.** With a note, the minute starts when the process first meets a leader. A folder also gets the note when it is erased because its member's log got further at another address.

**Tests.** `TestAnOldMachineTakesNoSeatFromAMemberThatBootsLater`. `TestAMemberThatOnceStayedOutCountsLikeAnyOther` relied on a restart to skip the minute, and now waits it out. Three guards of the note, which a reviewer could remove unnoticed, have tests in `member/namesakes_test.go`.

**Cost.** A member that moves back to its old folder joins a minute later, unless that is emptied. Its log says so.

**Not chosen.** The leader's list cannot tell the old machine from a move: in both, it has the name at the seat's address.

**What is left.** An empty process that never heard its namesake is, to everyone, a member that moves. It gets the seat of one that is down.

In a random run, a member was started too early at its new address, so it had to wait its minute. An old machine of its name ran too, and its minute ended at the same time. Either can get the seat then.
