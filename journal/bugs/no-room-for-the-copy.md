# A member never resumed on a disk with less room than its database

**Found by** a model developer, from reading.

**How it showed.** With 24 MiB free and a database of 32 MiB, a restarted member filled the disk with a copy, failed, and tried again for ever. It is meant to go on at 20 MiB.

**Cause.** Each resume copies the database, to leave damage to its structure behind.

**Fix.** With no room for the copy, the member starts from the database that it has just checked.

**Test.** `TestAMemberResumesWithNoRoomForACopyOfItsDatabase`.

**Cost.** On such a disk, damage to the pages' structure can end the process at each start, until there is room.

**What did not work.** The test first failed with the fix too: tmpfs fills a sparse file's holes when etcd maps it.

**A lead that did not hold.** With two voters that differ, both give up their disks, the sound one too. That is right, since neither can know which it is, and it ends in a new incarnation with no wrong answer (`TestTwoMembersThatDifferStartANewIncarnation`).
