# A gateway's drain cut streams and refused requests

**Found by** two model testers (reports "operator" and "clients").

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| HAProxy cut a slow client's stream | The listener closed while replies were still being read, so the health check failed | It closes last. A client that was behind closes its connection first, since the end of its reply may wait in the load balancer | `TestAServerListensUntilASlowClientHasReadAll` |
| A steady reader was cut | A shutdown gave each write 10 s, and TCP opens its window in large steps | The usual 60 s | `TestSlowReaders` |
| Stopping all gateways lost streams | A draining gateway took resumes only for 250 ms after its own last cut | It takes its own streams back while it runs, and any signed resume if no other gateway is open | `TestTheLastDrainingGatewayTakesAnothersStream` |
| Streams that came straight back were refused | The 250 ms ended while they waited for the tokenizer | A resume that is being read keeps the gateway | `TestADrainWaitsForAResumeThatIsBeingRead` |
| Found while fixing those: a stream whose connection broke could not resume | Its generation was the last, so the gateway left at once | It waits 2 s for a client that may know no other gateway, and again after each refused try | `TestADrainingGatewayWaitsForAClientThatHasNowhereElseToResume` |
| Restarting two gateways in turn refused requests | The second drained before the load balancer had checked the first | A drain waits until some other gateway is 1 s old | `TestADrainGivesALoadBalancerTimeToFindTheOnlyOtherGateway` |

**Cost.** A client that has stopped reading holds a drain for 60 s, not 10 s. One that was behind and keeps its connection open holds it for 60 s more. A drain may begin 1 s late, and end 2 s after a resumable stream's client has hung up. The port stays in use until the process exits.

**Still possible.** A load balancer that has taken in the whole end of a reply before the gateway's last generation ends, and needs over 2.5 s to pass it on, cuts it. The gateway cannot see that.
