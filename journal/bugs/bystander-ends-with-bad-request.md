# A good request was ended with a bad one whose call its prompt had shared

**Found by** seeds 31044861 and 31062945 of the simulator, and listed as a known issue.

**How it showed.** A good prompt shared one call with a bad request. It then made one token between each two of that one's crashes, and got 500 at the fourth.

**Cause.** A prompt's record counts every process that ends near one position, in its calls or not, since copies of a prompt crash side by side. It went on doing so after the first token, until two came in a row.

**Fix.** After a token, a loss counts as it does for any stream: towards the four only if it was in the request's own call.

**Test.** `TestABystanderThatMakesTokensIsNotEndedWithABadRequest`.

**Cost.** An engine that crashes a token after a bad prompt can end eight processes, as any late crash can, and not four. A bystander that gets no token between four crashes is still ended, as it is by four kills.
