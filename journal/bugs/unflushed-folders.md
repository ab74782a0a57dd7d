# A member voted before the names of its files were on the disk

**Found by** a model developer, by tracing a member's flushes.

**How it showed.** Only in the trace. The folders that lead to the database, and the renames of the notes and of the list of voters, were never flushed. ext4 orders them by itself. A file system that does not could lose a voter's whole folder with the power, which on most members would wipe the directory.

**Cause.** etcd flushes its files and the log's folder, and leaves the rest to its caller.

**Fix.** A member flushes every folder on the way to its data before it marks itself a voter, and its own after each rename.

**Test.** `TestAVoterHasFlushedEveryFolderOnTheWayToItsData`, on a quick disk and a slow one.

**Cost.** Two more flushes a second.

**What did not work.** Flushing the notes' name on a slow disk too delayed a leader's hand-over: at 200 ms a flush, the least lease left fell from 0.65 s to 0.46 s in six runs each. That flush now runs beside the wait for the next survey.
