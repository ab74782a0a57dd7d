# A member that was killed just as it got its vote stopped the directory

**Found by** a model tester.

**How it showed.** While one member grew to three, the first newcomer was killed at its promotion and started again. The directory had no quorum for good.

**Cause.** The folder was marked as a voter's only after the promotion. In between it counted as empty, though the quorum of two needed it.

**Fix.** The mark comes first.

**Test.** `TestAFolderIsMarkedBeforeItsMemberGetsAVote`.

**Cost.** For that moment a learner's disk counts as a voter's. If another member loses its disk just then, the rest wait where they would have started a new directory.
