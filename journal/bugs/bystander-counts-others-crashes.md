# A good request was given up for other requests' crashes

**Found by** seed 154 of the simulator's bad requests, once [larger exports](../real-sizes.md#copies-between-long-calls) had moved its timing. They were taken out for that, but had no other part in it.

**Cause.** Eight losses of any kind end a request. Two bad requests ended ten processes, and a good one was rebuilt on eight of them. For four of those, its gateway knew that it had been between calls.

**Fix.** Such a loss does not count, if the process is known to have ended in another request's call.

**Test.** `TestABystanderOutlastsSeveralBadRequests`. Without the fix, five of its eight runs fail.

**What is left.** A bad request's first calls are not announced, so those exits still count against everyone. With six bad requests at once on two replicas, the good one failed in one run of eight.
