# A key with long streams locked out a modest one

**Found by** a model tester (`guards`).

**How it showed.** One key filled a stage with long streams. After half a minute, every request of another key got 429.

**Cause.** A key was charged once, for a typical output, and that faded in 20 s.

**Fix.** Tokens beyond the expected length are charged as they are made.

**Test.** `TestAKeyPaysForLongStreamsAsTheyRun`.

**Cost.** None measured.
