# Short answers fired `BatonExposedGenerations`

**How it showed.** A model tester sent prompts of 0.1 s, with answers of 4 tokens. 60% counted as exposed, though two kills cost no wait over 2.5 s.

**Cause.** A stream counted until its first copy was ready, which is most of a short life.

**Fix.** A copy that is under way counts only if a rebuild would be slow, by itself or with its holder's other streams. A grace of a second or two was the alternative, but it would also hide a crowd of new streams that a crash would hurt.

**Test.** `TestShortAnswersWhoseCopiesAreUnderWayAreNotExposed`.

**Cost.** None: only the figure changes.
