# `drain --host` took a dead peer for a replica

**Found by** a model tester.

**How it showed.** One of two replicas was killed. A second later, `drain --host` ended the other and exited 0.

**Cause.** The check read the directory once, at the command's start. That lists a dead process for a whole lease.

**Fix.** A peer that does not answer does not count, for `cordon` either. `drain --host` checks again after the cordon's wait, before it ends anything. The first version checked before it knew that any process answered, so a wrong `--tls` was reported as a last replica.

**Tests.** `TestAListedPeerThatDoesNotAnswerIsNoReplica`, and `TestAHostsDrainEndsNothingIfThePeerDiesDuringItsWait`. Without the second check, that one's command exits 0 and ends the last replica.

**Cost.** Two more rounds of questions, each up to 2 s longer for a silent process.
