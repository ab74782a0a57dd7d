# A late word from a middle stage billed a cached prefix

**Found by** a model tester, who was checking [a related fix](cached-prefix-billed-as-computed.md). The bug is older than that.

**How it showed.** A prefix of 19,968 tokens was cached at every stage, and the request paid for all 20,003. With no fault, a fuzzer of hang-ups and retries on a busy machine hit it in 2 of 252 requests with one replica, and up to 20 of 725 with two.

**Cause.** The cached tokens were the least that any stage had found. A stage that found nothing said nothing, so one whose answer came after the last stage's first output counted as 0.

**Fix.** A stage lowers the cached prefix only once the gateway has seen where it began. The first stage shows that when it asks for the history, and the last one's answer comes before its outputs. A middle stage that found nothing now says so, if its reader begins ahead of it.

**Tests.** `TestAStagesLateAnswerLeavesAPrefixCached` and `TestAMiddleStagesLateAnswerDoesNotMakeAStoredPrefixComputed` fail without the fix. `TestAPrefixThatOneStageComputesIsNotCached` fails without the new message.

**Cost.** One message for such a stage. If that is late, or the stage has computed the prefix before its reader asks, the prefix is billed as cached. This is the known issue `late-word-bills-work-as-cached`. `TestKnownAMiddleStagesLateWordBillsItsWorkAsCached` shows the late word.

**A regression.** A model tester froze a stage before it had answered. Its heir found 640 tokens and computed 12,000, which were all billed as cached. What an heir has found now counts too, and `TestWhatAnHeirLacksOfAPrefixIsComputed` fails without that. The tester once saw 192 positions of a first stage's heir that had found nothing billed as cached. That is open, in the same row.

**Tried.** Only the reports of progress that were already sent. A stage may send none for 5 s, so a restarted one computed 2,944 positions that were billed as cached.

**Not chosen.** An answer from every stage costs a message for each stage of each request, and can be as late.
