# An old disk made epochs go back

**Found by** a model tester (report "reproduced").

**How it showed.** One member was down. The other two granted a name and lost power, and one of them returned from a snapshot. With the member that had been down, it granted a lower epoch in the same incarnation.

**Cause.** A disk passed if no present member objected, even if none of them could have known.

**Fix.** A member notes who serves beside it. With no leader, it resumes only if one of those is present. Otherwise it waits 10 s, and then founds a new cluster, which the others join.

**Test.** `TestAnOldDiskWithNoWitnessRepeatsNoEpoch`.

**Cost.** In that case a good disk also ends in a new incarnation, after 10 s. Disks that all end at the same moment still pass, since nothing tells them from a power cut.

**What did not work.** A new incarnation whenever some member is missing would break the promise that two of three keep their names. The first version also distrusted a disk whose witness was there with an empty one, so one bad disk of three cost the incarnation. `TestAnOldDiskDoesNotVote` caught that.
