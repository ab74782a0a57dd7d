# Beside a lost history on the last release, the quorum never came back

**Found by** a model tester's random restores, which were run again for [another fix](old-leader-admits-lost-history.md).

**How it showed.** A ran a027db7, and slept through a restore of B. C was down as A woke, and came back on a027db7. B led, and nothing was granted in the 50 s watched.

**Cause.** A's vote and heartbeats kept B the leader, though it could commit nothing. A member of a027db7 erases its disk whenever it starts beside a leader, so C did, and could not be let in. Founding anew needed A to give up its data, which that release never does.

**Fix.** Such a member is told of no leader while that has a stray, or has committed nothing since a revival. It then resumes from its disk. And a leader that can never remove its strays gives up its own data, as they do.

**Test.** `TestALeaderWithAStrayStrandsNoEarlierVersion`. On real processes, with C's folder kept and emptied, both runs failed before and passed after.

**Cost.** An empty member of a027db7 joins only once the strays have been removed.
