# Two heirs were put on the two ends of a dead link

**Found by** the simulator, after other changes had redrawn its runs.

**How it showed.** With short memory and one dead link, a new request's stages moved on to both ends of that link, where they could pass nothing on.

**Cause.** When several stages were declined at once, each heir was checked only against the neighbours that were leaving, and not against their heirs.

**Fix.** A holder is also unreachable if its link to a moving neighbour's spare is dead. A lost stage that has given no token, and is cheap to rebuild, gives up a standby on such a holder.

**Test.** `TestNoStageReturnsToADeadLinkForItsRoom`.

**Cost.** That stage is rebuilt, which takes under a second.

**What failed.** After later changes, the test's first six seeds passed with either half of the fix taken out. Of 60 seeds, five needed the first half and three the second. The test now has three of those too.
