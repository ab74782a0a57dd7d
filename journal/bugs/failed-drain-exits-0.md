# `baton drain` exited 0 when the drain had failed

**Found by** a model tester.

**How it showed.** A gateway was killed in its drain, and its stream was cut. `baton drain --directory` printed nothing and exited 0. So did both forms of the command when `--drain-timeout` failed the streams.

**Cause.** A process whose name was gone and that did not answer was taken to have left. One that has crashed looks the same. `up` went by the exit status, which is 0 after a timeout.

**Fix.** The question stays open, and the node answers it again just before it stops. Only that answer is a success. A child of `up` reports a timeout on its lifeline, and `drain` and `scale` then fail.

**Tests.** `TestDrainSaysHowItEnded`, and `TestDrainTimeoutFailsWhatIsLeft`, which had demanded exit 0.

**Cost.** A node that has left waits up to 1 s for an asker that is frozen. If the asker is cut off just when the node leaves, the command fails though the drain did not.

**What was not changed.** The node itself still exits 0 after a timeout, or a supervisor would restart what the operator has drained.

**A mistake on the way.** At first a node that was closed in its drain still went on to say that it had left. The new test showed that in 4 runs of 30 under the race detector.
