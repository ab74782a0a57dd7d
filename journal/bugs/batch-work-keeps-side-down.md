# Batch work kept a side of a split from serving

**Found by** a model reader who checked the guarantees.

**How it showed.** A side of a split had a gateway and every stage, but no directory. The gateway had batch work on the other side, and refused all requests. It still did so 200 s after that work had failed.

**Cause.** There were two.

- A gateway with no lease [invited nobody](split-side-never-serves.md) while a stream's holder was silent, so that no step would run again. Batch work waits for ten minutes. But a holder keeps a silent gateway's results for only 37 s, so the rest of that wait saved nothing.
- A gateway becomes a guest once each stage proves a lease, and it asked only over the links that it had. Stages end their links with a gateway that has long had no lease, and it dialed none again until it had one. That needed no batch work: a stage that joined the side after 45 s was enough.

**Fix.** A silent holder holds the gateway back only for as long as it would keep its results. And a gateway that needs a stage's proof dials the holders to which it has no link.

**Tests.** `TestBatchWorkKeepsASideWithEveryStageDownOnlyWhileResultsLast` and `TestAGatewayThatIsLongStrandedStillFindsItsStages`. The side serves within 40 s, and the batch work finishes there.

**Cost.** The steps that were in flight beyond the cut run again, as they did when a split healed after 45 s. The batch work now goes on with guests, which may [deliver an old epoch's result](guest-delivers-old-epochs-result.md), as for any other stream on such a side.

**What lost, by argument.** Failing the batch work after 29 s ends requests that can finish. Going on at once runs steps again in a split that heals soon.
