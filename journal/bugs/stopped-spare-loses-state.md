# A spare that was stopped in Restore destroyed the state

**How it showed.** A model tester ended a spare's context while its `Restore` ran. `Serve` failed, `Move` returned nil, and the next spare started from nothing. A kill at the same moment lost nothing.

**Cause.** The two sides committed at different moments. The old holder let go when it heard the spare's acknowledgement. The spare sent that even after its context had ended, and then felt free to give up.

**Fix.** A handover has one point of commitment: the end of the notice in the directory. Nobody serves while it stands, and nothing is offered once it has gone. The spare's context counts only until it acknowledges. Three more faults went with that rule:

- `Move` gave the name up though its context had ended while it posted the notice.
- It gave the state up if the endpoint of its offer failed to start or lost its lease. It now tries for as long as the notice stands.
- `Serve` could return a server that had lost its name in `Restore`.

**Tests.** `TestAFaultAtEachStepOfAMove` stops, pauses, kills and unplugs each side at each of twelve steps. Also `TestAMoveWhoseContextEndsInSnapshotGoesOn` and `TestServeFailsIfTheNameIsLostInRestore`.

**Cost.** A spare waits for one more write to the directory. One that is cut off just after its acknowledgement cannot be stopped by its context until the notice has gone.

**Other options.** A check of the context before the acknowledgement cures the tester's case. But the spare would still take a closed link for the commitment, and the old holder also closes links on failure. So it would be unsafe to offer the state again.

**A wrong guess.** The test was expected to show this bug as first written, and did not. In one process the spare's goodbye came at once, and fenced its acknowledgement. The test now slows a stopped party's sends.

**A fault in the test.** In one of eight runs it lost the state after a spare's pause. The directory in memory kept renewing a frozen party's lease, so the party could prove a name that it had lost. That cause was read, not traced. A frozen party now gets no renewals.
