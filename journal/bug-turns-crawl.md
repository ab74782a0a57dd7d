# Turns over a slow disk gave one token each

**Found by** the simulator, as seeds 1059118, 2013442, 5054866 and 50052358, which outlasted its ten minutes.

**How it showed.** Stages had memory for one long stream, and a disk that takes over 0.2 s for a chunk. Two streams took turns, and each turn gave one token for a whole rebuild.

**Cause.** A stage that ran no step for a second took that for a deadlock, and threw away the state that it was just reading back. Where a read did finish, the turn at the first stage was over before the later ones had read theirs.

**Fix.** Reading counts as progress. A turn that began with a slow read lasts for as long again at each later stage, and then for up to a second.

**Test.** `TestTurnsOverASlowDiskGiveManyTokensEach`, and those seeds, which now end after 90 to 280 s.

**Cost.** With such a disk, a stream waits longer for its turn.

**What failed.** Resting the disk for a minute after a slow read mended two of the seeds. Keeping a rebuilt stream's memory for 4 s, until its first token, mended no more, and made other streams wait 18 s.
