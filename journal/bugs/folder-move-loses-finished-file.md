# Moving a usage folder to another disk lost requests (partly open)

**Found by** a model tester, who was checking [the fix for collectors](live-gzip-loses-usage.md).

**How it showed.** `mv usage /other/disk` took 8 s, and the gateway stopped meanwhile. Of 698 completed requests, 409 were billed, and nothing said so.

**Cause.** Between disks, `mv` copies a folder, and then removes whatever is in it, also files that it never read. A gateway takes a finished file for safe, since it has a name that no collector has seen.

**Fix.** A gateway keeps the lines of its last finished file. If its live file is removed, it saves those again too.

**Test.** `TestLinesOutliveAMoveOfTheFolderAcrossTheEndOfAFile` billed 1 of 2 without it.

**Cost.** Up to 16 MiB more memory, and one more file that is stored twice after such a collection.

**Not chosen.** Saving a finished file again whenever it is removed would repeat every file of a collector that takes only finished ones.

**Still open.** The tester's own script still fails, and `TestKnownAMoveOfTheFolderAcrossAnExitLosesLines` shows why. A gateway that has exited can save nothing again, and any file that it writes or extends after the copy is removed with the folder. Only a second copy outside the folder would last, and `baton usage` would not know where to find it.

## A second attempt

A real `mv` to another file system was paused while it copied, and an exit's last file was then put in the folder in three ways: under a new name, under a hidden one, and in a new read-only subfolder. Each time `mv`, run as root, exited 0 and the file was in neither place. So no name within the folder is safe. These were not built:

| Option | Why not |
| --- | --- |
| A spare copy beside the folder, with a link to it inside | The parent is often read-only, and the link dangles on the machine that sums. Nothing says when a spare has been collected, so they would pile up |
| The next gateway keeps the last file's lines in memory | It helps only if that starts before the removal, and in a shared folder it cannot tell which files were last |
| The exit waits for the move | `mv` holds nothing open between files, so a move under way looks like a `cp` that has ended |

## A third attempt

Every gateway has a second folder, that of its history. An exit now leaves a copy of its last file there, so the lines are no longer gone for good. But the bill still lacks them unless the operator sums that copy too, so the bug stays open.

The next gateway could put the copy back, if the file and a marker beside it had both gone. That was designed and not built. A folder that was renamed and collected, as the manual advises, looks the same. So the right way to collect would bring the same lines again in a later collection, and bill them twice wherever collections are summed apart. That is likelier than the loss.

## A fourth attempt

This one let a fix break the manual's terms. Three ideas were tried with GNU `mv`, slowed by `strace`, from a disk to a tmpfs.

| Idea | What it showed |
| --- | --- |
| An exit renames every file in the folder. `mv` keeps its source if a file that it has listed is gone | With the first of four files under way, `mv` failed and nothing was lost. With the last under way, it exited 0 and the exit's file was in neither place. So the window only shrinks to the last file, and every other collector that runs just then fails too |
| Keep a hard link to each finished file beside the history, and put it back if its last other name goes before its access time shows a read | A read did move the access time. But `gzip` refuses a file that has another link, and the manual promises that it works. It also needs one file system, mounted without `noatime` |
| Hold the file open in place of the link | Argued. It would end the move that outlasts two files. But the gateway that has exited holds nothing, and one that is scaled away has no successor |

**Why it stays open.** `mv` decides what to copy before the exit writes, and then removes all that is there. So the lines can only last outside the folder, and no process is left to bring them back. The spare keeps them, and summing it with the collection gives the right bill.
