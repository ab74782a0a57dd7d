# A graceful restart of a gateway failed requests behind HAProxy

**Found by** a model tester.

**How it showed.** About one restart in ten gave a client a 502.

**Cause.** A gateway with little work exited 0.6 s after SIGTERM, and the balancer needs up to 1 s to drop it. So requests still came while it closed its idle connections and its listener. `retry-on empty-response` hid that, until it was [removed for running steps twice](haproxy-reruns-whole-reply.md).

**Fix.** To pass `/ready` is to promise an answer for 2 s. A server that shuts down fails the check, and answers 503 until that promise has run out. Only then does it close connections.

**Test.** `TestAServerAnswersUntilALoadBalancerHasNoticedItsEnd`.

**Cost.** A gateway that has just passed a check takes up to 2 s to stop. Gateways of the last release still have the race, so an upgrade changes the balancer's file last, as `test/deploy/try.sh` does.

**Not covered.** While no gateway is ready, the example routes by `/health`, which passes until the listener closes. A request can then still meet the race.

**What lost, by argument.**

- Putting `empty-response` back runs steps twice.
- A fixed wait at every exit also delays gateways that no balancer checks, and those whose drain was long enough.
- Emptying the listener's queue before closing it only narrows the race, and does nothing for reused connections.
