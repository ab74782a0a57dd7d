# `Gateway.Wait` returned with calls of `OnEnd` still queued

**Found by** a model tester of the clients and connectors.

**How it showed.** With a hook of 50 ms, 30 of 50 calls were lost when the program exited, and none was counted.

**Cause.** The gateway's end waited 1 s in all, even for hooks that were getting on.

**Fix.** It gives up only after a second in which no call has returned, and logs that.

**Test.** `TestWaitLetsSlowHooksFinish`.

**Cost.** A gateway with slow hooks ends later, by the time that its queued calls take.
