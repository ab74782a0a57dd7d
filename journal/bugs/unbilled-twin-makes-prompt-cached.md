# A client could have every prompt billed as cached

**Found by** a model tester.

**How it showed.** A client sent an unstreamed copy before each request, and later hung up on it. Of 100,000 new prompt tokens, 160 were billed as not cached.

**Cause.** An unstreamed request had no output until its end, and the sum leaves out requests with none.

**Fix.** A client that leaves pays for the work done so far, streamed or not. That was already so through the proxy. An unstreamed request that the cluster fails is still free.

That was not enough. A copy that was left just before its first token was still free, and the next request found 18,944 of 20,000 tokens cached. So a line with no output now says how much of its prompt was computed, and the sum bills that. A relayed stream learns the figure from its reports of progress, so its last 200 ms are not billed.

**Test.** `TestLeavingAnUnstreamedRequestDoesNotMakeItFree`, `TestLeavingBeforeTheFirstTokenPaysForWhatWasComputed`, `TestARelayedStreamKnowsWhatItsPromptCost` and `TestAPromptThatWasComputedIsPaidForOnce`.

**Cost.** A client whose timeout is too short now pays for the replies that it gives up.

**What was rejected.** Billing the whole prompt of every cancelled request would charge for batch work that never ran, and would change the sums of old files.
