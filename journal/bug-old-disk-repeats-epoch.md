# An old disk made epochs go back

**Found by** a model tester (report "reproduced").

**How it showed.** One member was down. The other two granted a name and lost power, and one of them returned from a snapshot. With the member that had been down, it granted a lower epoch in the same incarnation.

**Cause.** A disk passed if no present member objected, even if none of them could have known.

**Fix.** A member notes who serves beside it. With no leader, it resumes only if one of those is present. Otherwise it waits 10 s, and then founds a new cluster, which the others join.

**Test.** `TestAnOldDiskWithNoWitnessRepeatsNoEpoch`.

**Cost.** In that case a good disk also ends in a new incarnation, after 10 s.

**What did not work.** A new incarnation whenever some member is missing would break the promise that two of three keep their names. The first version also distrusted a disk whose witness was there with an empty one, so one bad disk of three cost the incarnation. `TestAnOldDiskDoesNotVote` caught that.

A model tester then found that a folder with no notes needed no witness, and that three of five could neither resume nor found. The witnesses now come from the last release's file if need be, damaged notes count as a damaged disk, and a majority is enough to replace a cluster.

**Still open.** B is stopped and copied, C freezes, A and B go on, and then B returns from the copy beside C, without A (`TestACopyOfAStoppedMembersDiskRepeatsNoEpoch`). Both disks are then exactly as they would be had B never come back, and there two of three must keep their names. So no rule on the disks can serve both. Two ways are left, and neither was tried:

- Ask that the witness also saw B until its own end. Then a member that was down for some seconds, and returns after a second has died, costs 10 s and a new incarnation, with no bad disk.
- In that case give only new claims a new incarnation, and keep the holders. Cursors and the history take one incarnation for the whole cluster, so they would have to change.
