# An early outage gave a healthy stage's name to a spare

**Found by** a model tester.

**How it showed.** The directory went down just after a cluster's start, before any jury was seated. When it returned, a spare had the name of a healthy stage, which went on as a guest.

**Cause.** The stage's lease had lapsed, so it served as a guest. To get its name back it released the old lease and claimed again, and any process that waited for the name could get in between. The same held after the loss of a jury.

**Fix.** A guest's release now keeps the name for that client, for one lease. And while members doubt a disk that lists no gateway, a lapsed holder takes no guest's name. The first gateway ends that doubt, and the holder goes on under its epoch.

**Tests.** `TestAStageThatHadNoJuryGetsItsNameBackBeforeASpare`, `TestAStageKeepsItsEpochIfMembersRestartBeforeTheFirstGateway`.

**Cost.** Such a claim takes one more transaction. If the guest dies just then, its name is free a lease later.

**What went wrong.** On real processes I saw only the second shape, which [the doubt with no gateway](snapshot-gives-name-back.md) had just caused. The first is a race, which the stage won in three runs of three. Its test slows the stage's claims.

**What lost, by argument.** One transaction cannot do both, since an epoch is the revision that created a record, and etcd does not delete and create a key at once. Holding a gateway's readiness back until juries are seated leaves an outage that comes a moment sooner.
