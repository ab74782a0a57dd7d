# A resume missed a stage that its gateway had not heard of

**Found by** the simulator, as seed 1024656.

**How it showed.** One gateway's watch of the directory lagged. Meanwhile a stage was moved, and a stream went to the newcomer. Its client resumed at the gateway that lagged, which asked every holder that it knew and found nothing. That stage started afresh, so the steps beyond the cursor ran again. The tokens were right.

**Cause.** A search took its view for complete. It also passed over a holder that was listed and had yet to give its first answer.

**Fix.** A search has the directory read afresh while it asks the holders. If that shows one of its stage that the view lacks, it waits until the watch has brought it and it has answered, for up to 5 s.

**Tests.** `TestAResumeWaitsForAStageThatItsGatewayHasNotHeardOf` and `TestAResumeWhoseHolderHasDiedDoesNotWaitForTheDirectory`.

**Cost.** A resume that its cursor does not lead to its state waits for one read of the directory. A gateway makes four at once, and then ten a second. If the cursor's holder has died, or another has the state, the read gets only two permits, so that an election delays no such resume for longer.

**What was not tried.** The cursor cannot be the sign, since it may be older than the move. Putting the read's records into the view would save the wait, but the watch would then take them out again as it caught up.
