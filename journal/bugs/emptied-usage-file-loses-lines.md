# Emptying a live usage file lost billed requests

**Found by** a model tester who checked [the fix for gzip](live-gzip-loses-usage.md).

**How it showed.** logrotate's `copytruncate` copies a file and then empties it. Lines that were saved in between were in neither, and nothing said so.

**Cause.** The gateway rescued a collected file's lines by reading them back from that file. So its only copy was one that the collector could destroy.

**Fix.** The live file's lines stay in memory until the file is finished, and reading back is deleted. That also covers a file that another client of a network's disk removes, which was not tried. A finished file is replaced by a copy.

**Wrong guess.** That renaming a finished file puts it out of reach. logrotate empties it through the descriptor that it read from, so it takes a new inode.

**Not chosen.** A hidden second file on the disk would save the memory, but doubles each write and each way of failing.

**Test.** `TestLinesOutliveACollectorThatReadsAndLaterEmpties`, which failed without the fix.

**Cost.** A gateway holds its live file in memory, so files end at 16 MiB and not 64. Each line is written twice.

**A second shape.** If the disk has no room for the copy, the finished file is only renamed. Another model tester lost 108 of 953 requests to a `copytruncate` that spanned that moment. The gateway now watches such a file, and saves its lines again if it shrinks (`TestLinesOutliveTheEmptyingOfAFileThatCouldNotBeCopied`). After an exit nobody watches, [as with a folder's move](folder-move-loses-finished-file.md).
