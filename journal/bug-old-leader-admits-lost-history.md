# A leader of the last release lets a lost history in

**Found by** a model tester. It is open, as `old-leader-admits-lost-history`.

**How it shows.** C runs the last release, and is down while A and B go on. A freezes, B returns from a copy, and B and C resume. C gets the lead, and A wakes. Nobody removes A, and with B down, A and C grant nothing. In one run of four the old leader panicked, and no quorum formed again. No name had two holders.

**Cause.** [The screen](bug-spliced-logs.md) works on the leader's side. A follower answers an append below its commit index with that index, and compares nothing.

**No fix has been tried.** The follower could compare the terms of such an append with its own log, and stay silent if they differ. But a leader of this release finds a lost history by those very answers. The follower would then have to give up its disk by itself, and only once the other history has committed an entry, or a sound disk could be erased.

**Test.** `TestKnownAFollowerAcknowledgesAnotherHistory`.
