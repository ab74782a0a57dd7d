# The proxy sent a resume again while its gateway was working on it

**Found by** a model tester (report "clients").

**How it showed.** After a gateway's death, 100 resumes of 100 KB shared a link of 5 Mbit/s, and 83 were lost. The same happened when they waited for a slow tokenizer.

**Cause.** A request had 5 s to be answered. All were cut together, and began again from their first byte or at the end of the line.

**Fix.** The pulse says how long the gateway has had its oldest unanswered request. While that is at least half of a request's own wait, the proxy and the Go client leave it alone. The gateway's own limits on bodies and on the tokenizer's line bound the wait.

**Test.** `TestARequestThatItsGatewayIsWorkingOnIsNotSentAgain`.

**Why not any live pulse.** Behind a load balancer, the pulse may come from a healthy gateway while the request lies at a frozen one.

**Cost.** In that same set-up, such a request moves later than 5 s if the healthy gateway has a slow request of its own.
