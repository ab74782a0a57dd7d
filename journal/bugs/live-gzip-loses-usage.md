# Compressing a live usage file lost billed requests

**How it showed.** A model tester ran `gzip` on a busy gateway's files once a second, as the guide allows. 45 runs lost 5 or 6 requests, and nothing said so. A move to another disk did the same.

**Cause.** Such a tool reads to the end, and then removes the file. A line appended in between was in neither copy. The gateway synced the removed file, and took that for safety.

**Fix.** A record is let go only once no collector can miss it. The gateway looks at its file around each write and at each checkpoint. If the file was removed, it reads it back from its descriptor, and publishes it whole under a new name. If it was only renamed, just a write that crossed the rename is saved again. A finished file is renamed, so a collector that read it too early cannot remove it after the hour's end or the exit. `baton usage` lists its folders again until nothing is new, so that a rename hides no file from it.

**Options,** rejected on paper. Saving only the last seconds assumes a quick collector, but `mv` of a folder copies everything before it removes anything. Copying into the next live file would copy the copy at each collection. Keeping the live file hidden would hold an hour's records back from collectors.

**Test.** `TestLinesOutliveACollectorThatReadsAndLaterRemoves`.

**Cost.** A live file that is removed is stored twice, and passes through memory. Someone who sums each collection by itself now counts its lines twice. A move of the whole folder is [not safe yet](folder-move-loses-finished-file.md). A file that cannot be read back needed [another fix](emptied-usage-file-loses-lines.md).
