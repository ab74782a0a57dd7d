# A gateway's restart just after a halt lost the stage's results

**Found by** a review of [the fix before](halt-and-late-resume-redo-step.md). The release did not have it.

**How it showed.** The only replica's drain timed out, and the only gateway restarted 1 s later. In the simulator, the resume of a finished stream ran 657 steps again, and that of a cut one 162.

**Cause.** The stage left its results with the gateway and exited at once. The release had stayed 5 s. Random runs missed it, since any gateway's death excused every stage that had halted.

**Fix.** The stage stays its 5 s again, and leaves its results with the gateways that run after that. The simulator now excuses only the death of the last of those.

**Test.** `TestAGatewaysRestartJustAfterAHaltRedoesNoStep`.

**Cost.** A successor that waits for the exit starts 5 s later, as in the release. If its first call then hangs, streams fail: `halt-and-hung-call-stall`. No step twice ranks above that.

**Options not taken.** Staying only for streams that are known to be cut would miss a client whose gateway has yet to notice. Staying until a successor has the results would keep out one that waits for the exit.

**What is left.** `restart-loses-left-results`: the gateways can still all restart between the exit and the successor's start.
