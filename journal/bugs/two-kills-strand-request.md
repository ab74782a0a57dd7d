# Two kills stranded a good request beside a healthy replica

**Found by** [a model tester](two-kills-strand-prompt.md), and listed as a known issue. For a stream it was a regression from 4184008.

**How it showed.** Of three busy replicas, a request's holder was killed, and then its heir during its call. It failed as `stalled` beside the third.

**Cause.** A request that was alone in a fatal call never got a busy last replica. But a kill in that call looks the same.

**Fix.** Only a reported failure can deny a request the last replica for good. After silent deaths it waits 24 s for a second one, and then gets the last.

**Tests.** `TestAStreamOutlivesTwoKillsBesideABusyReplica` and `TestAPromptOutlivesTwoKillsBesideABusyReplica`. The simulator no longer excuses such a stall.

**Cost.** A request that ends engines in silence now ends the last of three too, if no other is back within 24 s. With restarts of 35 s, no other stream failed in 22 simulated runs. With restarts of a minute, all 12 did: `TestKnownABadTokenEndsTheLastReplicaIfNoneRestarts`. Engines started with `--engine` report their crashes, and are as safe as before.

**Options.** 95bd87c2 has the other choice. [No rule serves both](../kills-and-bad-requests.md), and surviving kills is the promise that comes first.

**Still open,** as `two-kills-hold-request`. The request finishes, but waits 24 s beside a healthy replica: `TestKnownTwoKillsHoldAStreamBesideABusyReplica`.
