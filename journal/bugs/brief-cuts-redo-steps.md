# A stage that only its gateway missed lost its results

**Found by** model testers, in four shapes: `brief-cuts-redo-steps`, `dead-link-redoes-large-output`, `resume-behind-dead-link-redoes-step` and `last-stage-cut-from-gateway-redoes-steps`.

**How it showed.** A link between a gateway and a healthy stage was down for 1.8 s. The heir ran the steps again whose outputs that stage could not deliver.

**Cause.** The gateway gave up a stage that its witnesses had reached.

**Fix.** A witness that reaches the stage carries the link. It joins two connections, and reads nothing that crosses them. The session goes on from end to end, with its order, proofs and permits, so no code above `health` knows of it. The gateway dials directly once a second, and goes back when that works.

**Tests.** `bridges_test.go` in the simulator, and the script `last-stage-cut-from-gateway-redoes-steps` on real processes.

**Cost.** One kind of frame, which only a gateway sends, and only to its stages. A kill of a stage behind a bridge cannot be proven, so it is treated as a silence.

**What was tried first.** In 36b88725 the heir copied the stage's state and results. That missed large outputs, which a copy lacks, resumes, which have no binding to copy from, and some tokens under load. It is deleted. Waiting 3 s would only have moved the threshold.

**Not built.** Moving the work off a stage behind a bridge. Only tokens and orders cross that link, and the stage may have no peer.

**Scripts that need a failover.** Many cut one link to force one, and now got none. Their cuts are marked `total`, which stops bridges too.

**Wrong guess.** The first test counted an output as safe once the next stage had accepted it, and so saw only the last stage's repeats.
