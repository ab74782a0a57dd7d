# Another client's slow upload kept the proxy on a dead connection

**Found by** a model tester.

**How it showed.** A request's connection died in silence while another client uploaded at 1 KB/s. The request, which no gateway had, waited 50 s.

**Cause.** The proxy leaves a request where it is while the gateway works on it. Its only evidence was the age of anybody's oldest request.

**Fix.** The pulse lists the waiting requests by a checksum of their tickets, and a request waits only if it is listed.

**Test.** `TestAnotherClientsSlowUploadDoesNotPassForWorkOnALostRequest`.

**Cost.** Up to 700 bytes in a line of the pulse, while some request has waited a second.

A crowd of over 64 needed [another fix](upload-crowd-holds-lost-request.md).

**What was rejected.** An interim 1xx answer would be exact, but not every load balancer passes one on.
