# Draining a cordoned host ended the last replica

**How it showed.** A model tester cordoned a host, killed its only peer, and ran `drain --host` with no `--force`. It ended the stage's last process.

**Cause.** The drain relied on the cordon's check, which a place that is already cordoned skips.

**Fix.** The drain has its own check, in which the place's cordoned processes count.

**Test.** `TestACordonedHostMayHaveTheLastReplica`.

**Cost.** After `cordon --force`, the drain needs `--force` too.
