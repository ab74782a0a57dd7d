# A copy outvoted its witness

**Symptom.** `TestAnOldDiskWithNoWitnessRepeatsNoEpoch` failed in a full run of its package. A name that two members had granted was gone, though one of them had returned with a sound disk.

**Cause.** The other had been put back to a copy, and voted as soon as all three were there. Members note each other's progress twice a second, so a copy that lacks less than that passes. With the third member, which had been down, it made a quorum for the shorter log. The sound member was then removed as a stray.

**Fix.** Members tell each other if their folder is a copy. A copy stays out of the election if the original folders are a quorum without it. If they are not, as after a restore of every folder, it votes as before.
