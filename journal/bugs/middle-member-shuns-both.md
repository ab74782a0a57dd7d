# With one link cut, three members that restarted had no quorum

**Found by** a model tester, checking [the fix for sleepers](sleeper-meets-other-history.md).

**How it showed.** A and C could not reach each other. All three were killed, and B started 0.7 s after the others. None served.

**Cause.** A and C each resumed without the other, and told B to keep that one out. B obeyed both.

**Fix.** Nobody is kept out any more. [Terms keep histories apart](spliced-logs.md).

**Test.** `TestMembersResumeWithOneLinkCut`. A link that refuses does not show the bug. It has to be silent.

**Cost.** None.

**Not chosen.** B could have sided with the first that asked. That would have mended one shape of a rule that also failed in other ways.
