# The only replica's timed-out drain lost results, or stalled streams

**Found by** the simulator, in seeds 31035264 and 32058505.

**How it showed.** A stage with no peer stayed 5 s after its drain's timeout, for resumes. A client that came later had a step run again. And when the successor's first call hung, those 5 s and the 23 s for the call failed 28 streams as `stalled`.

**Cause.** The results could outlast the process only at a peer. No length of stay suits both cases.

**Fix.** A stage that leaves gives every gateway the results that no peer has taken, and goes as soon as they have them. Each gateway passes them to the stage's next holder, so a gateway that starts later finds them too. A resume also takes its own along, in case that holder has gone. A drain that ends in time does the same with the results of completed streams.

On real processes, six late resumes ran 95 steps again before, and none afterwards. The stages left after 0.3 s, not 5.2.

**Tests.** `internal/verify/sim/deposits_test.go`. The two that were marked as failing are there as plain tests. `TestResumesThatGetNoTokenDoNotProlongAHalt` relied on the stay, so its stage now has a result that is too large to leave.

**Cost.** A gateway keeps up to 16 MiB for each stage, for 37 s. A stage waits 1 s for a gateway that does not answer. A resume that comes while the stage has no process gets 503, as any request does, where the stay had accepted it.

**What is left.** `halt-loses-large-results`. A result of over 2 MiB fits in no message, and a gateway takes 16 MiB in all. For those the stage stays 5 s, as before. That takes a context of over 170,000 tokens, a hang-up in a prompt with large activations, or hundreds of long streams. Sending them in parts was not built: a gateway would need memory like a stage's. Nor was a stay of 37 s for them, which would fail every stream that waits for the successor. If every gateway is lost before the successor comes, so are the results. The stay used to cover that for 5 s, so [it is back](halt-and-gateway-restart-redo-steps.md), and the stall with it.
