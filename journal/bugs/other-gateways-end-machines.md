# A prompt that ended whole machines was never barred if its retries changed gateways

**Found by** a model tester, after [the fix for one gateway](retries-end-machines.md).

**How it showed.** With retries that went to two gateways in turn, each ended one more machine: 29 in 22 tries.

**Cause.** The last news of a request's strikes comes when it ends, and by then most of its machines have restarted. Another gateway no longer listed those holders, and could not see that their machines had gone too. So their other stages were losses that nothing explained, and put each new strike in doubt. When the news came back, it also replaced what the first gateway had known.

**Fix.** A strike says whether its machine was lost. A gateway also looks for its holder among those that it has lately lost, and keeps what it had seen itself.

**Test.** `TestAPromptThatEndsWholeMachinesIsBarredWhileItIsRetried` now has up to three gateways, and machines that restart. It ended 12 without the fix. The tester's case ended 9 in three runs with different layouts, and further retries were refused.

**Cost.** One more flag in a strike, in a byte that was there.

**A wrong guess.** More gateways alone did not show it in the simulator: with no restarts, the holders were still listed when the news came.
