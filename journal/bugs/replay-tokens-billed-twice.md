# A replay's tokens were billed again by its resume

**Found by** a model tester. [An earlier fix](spent-cursor-runs-for-free.md) had named it as a cost.

**How it showed.** A ticket's fifth try got 90 of 100 tokens, and was resumed. The bill had 190.

**Cause.** A replay is billed under a new id, but its cursors have the completion's. A resume from one billed that id for all tokens from the start.

**Fix.** A cursor says how many of its tokens are on the bills of replays, and a resume leaves those out. The signature covers the number. Lines and sums are as before.

**Test.** `TestAResumeDoesNotPayAgainForTheTokensOfAReplay`, which failed without the fix. The tester's script bills 100.

**Cost.** Eight more bytes in such a cursor. A gateway of 95bd87c2 resumes it, and bills those tokens again.

**What went wrong.** At first such a cursor had a version of its own, and a model tester showed that it could not resume in an upgrade. The count now passes there for two more makers: `TestReplayedTokensLeaveACursorAsTheLastReleaseReadsIt`.

**Not chosen.** Giving the replay's cursors its new id would change the seed and the tag of its state. Mending it in `baton usage` would leave wrong the sums that users make themselves.
