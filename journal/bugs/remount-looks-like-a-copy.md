# A remount looked like a copy

**Symptom.** All three members were killed, their file system was mounted again, and two were started. On FUSE they never served, and asked for a reset. No restart may need a command.

| File system | 4184008 | Before the fix | After |
| --- | --- | --- | --- |
| ext4, and overlayfs with and without `xino` | Not run | Serves in 1.2 to 1.6 s, with the same epochs | Not run |
| FUSE (unionfs-fuse) | Wipes the directory after 11 s | Waits for the third member | Serves in 1.5 s, with the same epochs |

**Cause.** A member knew its own notes by their inode number and time of birth. That file system numbers inodes anew at each mount, and records no birth.

**Fix.** The notes also record the ctime of the voter's mark, and their own. A mount keeps those, and no copy can. The mark's gives away a copy of the whole folder. That of the notes gives away a restore that skips unchanged files.

**What is left.** On such a file system, a folder still looks like a copy if its owner was changed, or if its last flush took over half a second. Trusting every file with no time of birth would avoid that, but would let old copies vote there.
