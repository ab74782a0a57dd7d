# A bad token ended all of three replicas at once

**Found by** a model tester.

**How it showed.** A request that ends its engine at some token took all of three replicas within a second. With restarts of 35 s, 12 of 12 other streams failed.

**Cause.** Its second try shared a call with bystanders that had the same two strikes, so nothing singled it out.

**Fix.** When a loss leaves two replicas, each struck stream's next step gets an announced call of its own. A stream in whose call the second process ends is kept off a busy last replica for 24 s.

A request whose last try is still under way at another gateway now waits for the result. Before, a retry that came ahead of its own hang-up could hang a fifth engine.

**Tests.** `TestABadTokenLeavesTheLastReplicaToOthersAsLongAsItCan` and `TestAStreamThatLooksLikeABadTokenStillCompletes`.

**Cost.** With three replicas, a failover makes one more call for each stream, or shares them where that would take over 0.5 s. In the simulator, with 120 streams, the longest wait after a kill stayed at 60 ms where calls have no fixed cost. It rose from 207 to 667 ms with calls of 20 ms, and from 1.2 to 2.3 s with 150 ms. A stream whose heir is killed in that very call waits for a second replica, or 24 s.

**What went wrong on the way.** A bystander that had got one token further was held too, and failed, because its first strike covered all later positions. Only positions that were in the history at both losses now make a suspect. Narrowing the strike itself gave a fifth process to a request whose resume was a token behind.

**What is left.** After 24 s the bad stream ends the third replica, and the others fail if restarts take over 53 s (`TestKnownABadTokenEndsThreeReplicas`). Holding it for good would fail a stream in ordinary double kills, which meet streams far more often than prompts.

[No rule serves both](../kills-and-bad-requests.md) the innocent request and the bad one.
