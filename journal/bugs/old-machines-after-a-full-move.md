# After every member had moved, the old machines formed a second directory

**Found by** following up [an earlier fix](old-machines-found-a-directory.md). One shape is fixed, and one is open as `old-machines-form-second-directory`.

**How it showed.** Three members moved in turn, and no old machine got the new list. The new machines were down, and the old ones started. They founded a directory, in both of two runs.

**Cause.** The last to move had seen the other two get further, so those emptied their folders. It knew their seats at the new addresses, but still listed the old ones. That is also how it looks when an operator replaces lost members at new addresses, so it took them for lost disks.

**Fix.** The two differ in their past. A member notes each address at which its list and the voters have agreed. An empty process there, whose seat has since gone elsewhere, counts as absent. A member that joins at a new address now also waits until the running voters have stored it, as one that moves with its folder did.

**Test.** `TestOldMachinesFoundNothingBesideOneThatSawTheOthersMove`.

**Cost.** A join takes up to half a second longer. If most members are lost just after they moved, and are started empty at their old addresses, the folders of the rest must be emptied. The log says so.

**What cannot be done.** If no old folder saw the move, [nothing tells it from a restart](../directory-limits.md#old-machines-that-never-heard-of-a-move). `TestKnownOldMachinesThatNeverHeardOfAMoveServe` shows that.

**The test had a race.** It started the three old machines at once, and failed in 1 of 15 runs under load. The two emptied ones can found a directory before the third answers, which is the open shape: starting the third 2 s late gave the same log. It now starts that one first, and passed 42 of 42. A founding that has begun is not called off when such a member turns up.
