# A burst with log-probabilities exhausted a gateway

**Found by** a model tester.

**How it showed.** 300 small requests for 60,000 tokens with 20 log-probabilities took a gateway past 1.5 GiB.

**Cause.** They were accepted while they were small, and a debt has no bound.

**Fix.** A request reserves the most that its log-probabilities can take, as at [the proxy](four-requests-fill-proxy.md). They have a pool of their own, so they refuse no other kind of request, and resumes have another.

**Test.** `TestABurstIsAcceptedOnlyAsFarAsItsLogprobsFit`, which failed without the fix.

**Cost.** A gateway takes about 700 streams with 20 log-probabilities and the default 4,096 tokens, and 47 with 60,000, even if their answers turn out short.

**What was rejected, unbuilt.** Pausing the generations of a key in debt would run into the limit of 30 s without progress. Failing them would break an acceptance. Freeing each note once it is sent helps only while the client reads, and `Stream.Note` gives any of them.
