# A member answered from a damaged database, or crashed on it for ever

**Found by** a model tester (report "directory").

**How it showed.** After a power cut, one flipped bit gave a name two holders. Zeroed pages made members panic at every start.

**Cause.** The only check of the database was that it existed. bbolt has no checksums on its data.

**Fix.** A serving member stores checksums of its keys, and checks the database against them before it starts etcd. Writes after the last checksum must each follow from the one before. The database is then copied to a new file, and the member serves only once most voters have the same hash.

**Test.** `TestADamagedMemberAnswersOnlyFromSoundData`, `TestALoneMemberWithADamagedDatabaseStartsAgain`.

**Cost.** A member reads all keys twice a second, or less often if that would take over a thirtieth of its time.

**What did not work.** Comparing with the others is not enough: a lone member has none, and a damaged leader sends its database to a follower that is behind, and so gains a majority. bbolt's own check reads in goroutines where a fault cannot be caught, hence the copy. The first version asked etcd for the hash at revision 0, meaning the newest, and got the stored hash of a compaction at 0, so a joining member never served.

A model tester then flipped a bit in etcd's list of members, which no check covered, and the member resumed from it for ever. The list is checked now, and a member that cannot catch up in 35 s with a quorum that serves nearby gives up its disk (`TestAMemberWithADamagedListOfMembersJoinsAgain`). Of 490 random flips in a lone member's database, two made the check itself loop in a bucket with a wrong name, so it reads only etcd's buckets; five ended the process once, and it served at the next start.

Sixty power cuts, made by shutting ext4 down without a flush under one and under three members, failed no check and cost no name.
