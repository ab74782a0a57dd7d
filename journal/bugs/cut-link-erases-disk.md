# A member that could not reach its leader erased its sound disk

**Found by** a model tester.

**How it showed.** One of five members restarted while its link to the leader was cut. After 35 s it gave up its data, and could not join. Two more losses then ended the quorum for good. Flushes of 700 ms did the same with three members.

**Cause.** A member that was late blamed its data whenever most members served nearby.

**Fix.** It does so only if their leader is among them, and a flush of its own is quick. Otherwise it keeps its disk and goes on waiting.

**Test.** `TestOnlyAMemberWithALeaderAndAQuickDiskBlamesItsData`.

**Cost.** On a disk whose flushes take over 80 ms, damage that no check finds keeps a member out until its folder is emptied.
