# A woken stage shared state with another build

**Found by** a model tester (report `reproduced`). Another (`engines`) read that two builds could share a route.

**How it showed.** A Go model has its weights in the program, and so no `Settings`. Its only first stage froze for some seconds, a new build started meanwhile, and the old one woke and was drained. 9 and 12 of 12 streams completed, with no error, with an answer that neither build gives.

**Cause.** A stage compared itself with the directory only at its start, and only with holders of its own stage. Gateways compared nothing but the spec.

**Fix.** Every claim of such a stage goes through one check, against all stages of its model, and a stage that fails it stops. A record is visible before that check ends, so gateways enforce the rule too: they list a stage only if it agrees with all that they list already. State and outputs pass only on a gateway's order.

**Tests.** `TestAStageThatWakesBesideOtherWeightsStops`, `TestAStageIsRefusedBesideAnotherBuildOfAnotherStage` and the simulator's `TestAGatewayUsesOneBuildAtATime`.

**Cost.** All stages of a model with no `Settings` must be one build. Each claim of theirs lists the model's names once.

**Not chosen.** The program's digest in the fingerprint would need the gateway to be the same program, and misses weights in a file.

**What is left.** If every stage is replaced by another build between a stream and its resume, nothing compares the two. Only `Settings` can say that.
