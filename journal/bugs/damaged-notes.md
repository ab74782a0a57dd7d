# Damage to one member's notes cost another its disk

**Found by** a model developer, from reading.

**How it showed.** One wrong digit in `notes.json` said that another member had got further than it had. That member, whose disk was sound, gave up its disk and its vote, and would have at each restart. A zeroed `witnessed.json` of the last release made an old disk need no witness.

**Cause.** The notes had no checksum, and the older file's damage was ignored.

**Fix.** The notes have a checksum. A member that has caught up drops what it witnessed beyond its own log, since the older file has none. If that file cannot be read, the member votes only beside a leader or all members.

**Tests.** `TestDamagedNotesCostNoOtherMemberItsDisk`, `TestAnOldDiskWithNoWitnessRepeatsNoEpoch`.

**Cost.** None.

**What did not work.** The first test only asked that names be kept, and passed without the fix: the other two were still a quorum.
