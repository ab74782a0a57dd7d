# A gateway that woke computed a stream beside its resume

**Found by** a model reviewer (`review-tests`), as seed 35138 of the simulator.

**How it showed.** A gateway froze past its lease. A resume took the stream's state over just after it woke. The gateway had not yet heard the hang-up, launched the old stream again, and every step ran a second time.

**Cause.** A takeover is told to the binding's owner, and that session had ended. The new launch found no state under its old generation, and so began from nothing.

**Fix.** A binding remembers whose place a resume has taken. A holder answers a new launch of that generation as it does a takeover.

**Test.** `TestAGatewayThatWakesDoesNotComputeAStreamThatWasResumed`.

**Cost.** Eight bytes in a binding.

**What is left.** The old stream still runs until the hang-up arrives if the resume has left those holders by then. A first form of the test resumed at another gateway before the wake, and passed without the fix.
