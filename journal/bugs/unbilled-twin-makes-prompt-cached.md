# A client could have every prompt billed as cached

**Found by** a model tester.

**How it showed.** A client sent an unstreamed copy before each request, and later hung up on it. Of 100,000 new prompt tokens, 160 were billed as not cached.

**Cause.** An unstreamed request had no output until its end, and the sum leaves out requests with none.

**Fix.** A client that leaves pays for the work done so far, streamed or not. That was already so through the proxy. An unstreamed request that the cluster fails is still free.

**Test.** `TestLeavingAnUnstreamedRequestDoesNotMakeItFree`.

**Cost.** A client whose timeout is too short now pays for the replies that it gives up.
