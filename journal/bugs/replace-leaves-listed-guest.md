# A move left the guest that it was to replace

**Found by** model testers, in two shapes.

**How it showed.** A stage served as a guest, since its name was reserved, or since it had started with no directory. After `--replace`, both processes went on serving.

**Cause.** The new process looked up only the real name. And if that was free, it took it and drained nobody.

**Fix.** If the name has no holder, the new process drains the guest that the directory lists for it. A guest that finds its name held tells the holder for how long it has served. If that is a move which has drained nobody, and which ended after the guest began, it treats the guest as the holder: it makes the same checks, and then drains it.

**Tests.** `TestATakeOverFindsTheGuestOfAReservedName`, `TestATakeOverHearsOfAGuestWhoseNameItFoundFree` and `TestAStageThatStartedAsAGuestLeavesWhenItIsReplaced`. `TestAGuestThatStartedAfterAMoveStays` guards the other side.

**Cost.** One more read for each claim of a guest whose name is held, and one question for each holder.

**What is left.** A guest seems younger by as long as its notice takes, so one that began just before the move stays. This is the known issue `replace-leaves-new-guest`, shown by `TestKnownAMoveMissesAGuestThatHasJustBegun`.

**What lost, by argument.** The guest could obey the mark that a move leaves in its record. But that may be on the record of its own dead predecessor, and nothing would restart the stage. It would also leave for a process that no gateway can use.
