# A stage's drain between a hang-up and its resume ran steps twice

**Found by** a model tester (find "core2-drain-after-hangup-redoes-steps").

**How it showed.** A client hung up and resumed 0.3 s later. A stage got SIGTERM in between, and the 60 steps beyond the cursor ran again.

**Cause.** A draining stage dropped all state that awaited a resume, so that a client who kept resuming could not hold the drain open.

**Fix.** It now drops only that of a stream which came to it during the drain. The rest stays for the usual 5 s.

**Test.** `TestADrainBetweenAHangUpAndItsResumeRedoesNoStep`.

**Cost.** A drain or a move may last until 5 s after a resumable stream's client has hung up.
