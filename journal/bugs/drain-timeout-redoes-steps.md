# A stage's drain that times out runs steps again

**Found by** reading how long a gateway lets a drain wait for copies, and then shown in a test.

**How it showed.** A stage with a healthy peer had a `--drain-timeout` shorter than its handovers took. It left in the middle of a step, which ran again on the peer.

**Cause.** Gateways wait for copies without knowing the stage's timeout, and the stage left the moment that was up.

**Fix.** When the time is up, the stage starts no more steps, and leaves once it has sent the results of the others, or after 5 s. Its streams then fail over, and their heirs only rebuild. Gateways need not know the timeout, so this covers every reason for a late drain.

**Test.** `TestAStageWhoseDrainTimesOutRedoesNoStep`.

**Cost.** A stage can outstay its `--drain-timeout` by 5 s. The drain still counts as timed out.

**What is left.** A call that runs for over 5 s beyond the timeout is lost with its process, as in a kill.

A model tester found that an output counts as delivered once it is sent, though its reader may have halted too. That has [its own entry](timed-out-drains-repeat-steps.md).
