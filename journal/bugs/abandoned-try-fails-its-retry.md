# An abandoned first try took the work back from its retry (partly open)

**Found by** a model tester, who was checking [the fix for duels](retry-duels-at-proxy.md).

**How it showed.** A gateway was drained, and the proxy resumed a request whose client had gone. The client's retry with its ticket got 502, and the first try completed and was billed. With pauses of gateways, 26 of 803 such retries failed.

**Cause.** A stream that is superseded resumes once for each earlier try of its own, since one of those may have come late. It counted every lost connection, and spent that allowance on the client's retry.

**Fix.** Only a gateway that fell silent counts, since one that hangs up has ended its try. And a proxy ends a try as soon as it gets the same request with the same ticket.

**A wrong guess.** At first the earlier try gave way only when a gateway said that it was superseded. A paused gateway says nothing, so that try resumed and cut the retry. A model tester failed 6 of 24 retries so. The next try still failed 3 to 6 of them, since the proxy wrote a body's members in a random order, and so missed that two were the same.

**Test.** `TestARetryOutlastsAFirstTryThatWasResumed`.

**Cost.** A hash of the body and a map entry for each running request that brings its own ticket.

**Still open.** After a silent gateway, or [two tries before a token](second-retry-loses-to-first.md), a retry at another proxy still loses once (`TestKnownARetryAtAnotherProxyLosesToItsFirstTry`). The cut would have to say whose try caused it, and stages pass no such name back. Giving every stream one more resume only moves the duel: whichever has more of them wins.
