# `baton status` timed out while many nodes joined

**Found by** a model developer, comparing two promises.

**How it showed.** With 1,000 holders and 400 clients that kept connecting to watch or claim, 13 of 16 reports failed after 2 s, as if there were no quorum. One is promised within 1 s.

**Cause.** Its handshakes and its listing waited in the members' lines, behind the crowd.

**Fix.** An operator's commands say what they are, and have lines of their own.

**Test.** `TestAnObserverDoesNotWaitBehindNodes`. In the same crowd, all on three shared cores, 16 reports took 59 to 829 ms.

**Cost.** One more listing can be ahead of a renewal.

**Not chosen.** Going round the gate, as the reaper does, would let many `status --watch` hold up renewals.
