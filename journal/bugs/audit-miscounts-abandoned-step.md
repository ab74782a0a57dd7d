# The audit counted an abandoned step as redone after a loss

**Found by** the simulator, as seeds 95280478 and 97016650, which test it.

**How it showed.** A run with no fault had steps "redone after a loss". No promise was reported broken.

**Cause.** A client hung up with a step under way, and left nothing to take over. Its next generation had to take a turn in memory before it reached that position. The record calls the end of a turn cancelled too, so the audit ignored every hang-up before a turn.

**Fix.** It now ignores only the generations that a turn ended. That changes which of the two figures counts the step, and no verdict of the audit.
