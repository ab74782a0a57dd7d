# The shipped HAProxy ran a request twice

**Found by** a model tester.

**How it showed.** A gateway was killed halfway through an unstreamed request. A healthy stage ran 622 steps where 404 were needed.

**Cause.** `retry-on empty-response` sent the request to another gateway as a new one. The file assumed that a gateway with no answer had run nothing, but an unstreamed reply is silent until its end.

**Fix.** Only a refusal shows that nothing ran. The balancer retries a failed connection or a 503, and nothing else.

**Test.** `TestARequestThatAKilledGatewayMayHaveRunIsNotSentAgain`.

**Cost.** Such a request now fails, as a stream does. With `baton proxy`, either goes on.

**What was rejected.** The balancer could add a ticket, but only resumable streams leave results that a second try can find.
