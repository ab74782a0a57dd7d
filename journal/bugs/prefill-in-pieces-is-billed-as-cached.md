# A prompt that took several tries was billed half as cached

**Found by** a model tester.

**How it showed.** A client with a short timeout tried a new prompt of 18,000 tokens four times under one ticket. About 8,000 were billed as cached, though only this request had computed them.

**Cause.** Each try found the last one's work stored, and computed the next piece. The sum took the largest piece.

**Fix.** A line with no output now says in `cached_tokens` where its piece begins, and the sum takes the union of the pieces.

**Test.** `TestAPromptThatWasComputedIsPaidForOnce` has the new cases. Three older ones now expect 10 cached tokens where they had 20: a try computed positions 0 to 80, and the resume found 90.

**Cost.** 20 bytes more for each request in `baton usage`, and a number in a relay's report of progress.

**Not chosen.** Adding the lines up would count a file that was copied twice double. Taking all from the first piece to the last would overcharge a request whose tries found different replicas.

**A test that failed by chance.** `TestLeavingBeforeTheFirstTokenPaysForWhatWasComputed` held the call that reached a position, and its engine was so quick that one call could take the whole prompt. We first blamed its sleep. Its engine now takes time for each position, and its bounds are the same.
