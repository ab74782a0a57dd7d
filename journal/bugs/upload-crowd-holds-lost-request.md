# A crowd of slow uploads kept the proxy on a dead connection

**Found by** a model developer, as what [an earlier fix](slow-upload-holds-dead-request.md) left.

**How it showed.** A request was lost on its way to a gateway that had 65 slow uploads. The proxy sent it again only once those had ended.

**Cause.** With over 64 requests waiting, the pulse listed none, so any of them might have been this one.

**Fix.** Each line lists one random part of the crowd in full: the marks that leave one remainder. A request of that part that is not listed is not there. No line ever denies a request that does wait.

**Tests.** `TestACrowdOfSlowUploadsDoesNotPassForWorkOnALostRequest` and `TestALineOfThePulseDeniesOnlyTheRequestsOfItsPart`. The first now gives each upload a ticket. It allows 30 s, like the test of one upload, where the expected failure gave up after 8 s.

**Cost.** A line walks the whole crowd. By arithmetic, a lost request is noticed 1.5 s later on average for each 1,000 that wait. Behind a load balancer, another gateway's crowd no longer excuses a request.

**Not chosen.** A longer list only moves the limit. A Bloom filter of a fixed size fills up.
