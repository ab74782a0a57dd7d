# On an etcd of your own, `status` showed a dead cluster as serving

**Found by** a model tester.

**How it showed.** Twenty seconds after every node was killed, it said "2/2 stages, 1/1 gateways".

**Cause.** Only gateways free names there, so with none left the records stay.

**Fix.** There, a command waits for the reaper's next pulse. If none comes in 700 ms, the names that were not renewed in that time are `lapsed`. The first fix said so of healthy stages with long leases too, which renew only every tenth of one; another model tester found that. Those are now marked as unconfirmed.

**Test.** `TestTheDeadAreKnownWhereNobodyReaps` and `TestAnUnreapedNameDoesNotServe`. Both call new code, so only the tester's script was seen to fail.

**Cost.** On your own etcd, `status` and `drain` take up to 0.4 s longer, and 0.7 s with no gateway.

**What did not work.** One read cannot tell: the directory stores no times. Having stages reap too would not help once they are dead as well.
