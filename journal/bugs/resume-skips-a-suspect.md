# A resume did not wait for a holder that was only suspected

**Found by** a model tester, with the simulator: seed 8474 of its mode `forks`.

**How it showed.** A client had missed a failover. Its resume went on at the old holder, and ran again the steps that the healthy heir had run. The tokens were right.

**Cause.** A search did not wait for suspects, unless the stage had no state at all to go on from. But a holder is suspect as soon as a neighbour dies, or its heartbeat is 30 ms late. In the seed, its answer came 32 µs after the search had ended.

**Fix.** A search waits for every holder that has not been given up, for at most two permits, as before.

**Test.** `TestAResumeWaitsForASuspectThatAnswersWithinAPermit`, for a dead neighbour and for a pause of under a permit.

**Cost.** In the simulator, resumes in the first 200 ms after any holder froze waited up to 126 ms longer. Later ones did not.

**A wrong guess.** The report blamed a fault on the cursor's holder. That only brought the heir about.

**The sweep's other failures.** Seed 9903 was [the checker's mistake](audit-misses-cut-during-search.md). In seed 6682 a token had another's note, because a simulated twin had its sibling's fields and did not declare their notes. A real gateway works that out from the fields.
