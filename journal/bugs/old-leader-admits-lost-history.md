# A leader of the last release lets a lost history in

**Found by** a model tester.

**How it showed.** C runs the last release, and is down while A and B go on. A freezes, B returns from a copy, and B and C resume. C gets the lead, and A wakes. Nobody removes A, and with B down, A and C grant nothing. In one run of four the old leader panicked, and no quorum formed again. No name had two holders.

**Cause.** [The screen](spliced-logs.md) works on the leader's side. A follower answers an append below its commit index with that index, and compares nothing.

**Fix.** A follower acknowledges an index only if the entry is its leader's own, or has the term that the leader showed for it. If the leader showed less, it acknowledges that much. If the terms differ, it acknowledges nothing more in that term. It gives up its disk once that leader confirms a read, which shows that the other history has committed an entry without it. The leader's check stays, for followers of the last release.

**Tests.** `TestAFollowerAcknowledgesNoOtherHistory`, `TestAFollowerAcknowledgesOnlyWhatItHasCompared`, and `fork_test.go`, which now takes this path.

**Cost.** A look at the log in memory for each acknowledgement, and one more field in a survey's answer.

**Not chosen.** The leader's commit index could stand in for the read. But it may cover only entries of an earlier history, which can still lose.

**What is left.** If both the leader and the member with the lost history run the last release, neither checks.
