# A stream that was queued at a slow holder left no standby there

**Found by** a model tester.

**How it showed.** A busy stage was slow for a second. A kill of its streams' heir soon after cost them 8 to 30 s, and some failed as `stalled`.

**Cause.** The [earlier fix](slow-verdict-uses-up-standby.md) keeps the slow holder's state as the standby. The holder refused that for a binding with an input that it had not computed, which is every stream that waits behind another call. The copy then began from nothing.

**The second shape** had waits of 6, 9 and 12 s, with always 528 positions of each prompt of 7,000 rebuilt. A new standby may be sent 2 MiB ahead of its engine, which in that rig is 6,472 positions, and gets more only once it has imported half. So these were the same copies from nothing, still at their first window. That is from the arithmetic: the runs' records were not kept, and nine more did not show that shape.

**Fix.** A binding that has handed back drops such inputs as it becomes a standby. Its heir computes them, and sends the results as copies.

**Test.** `TestAQueuedStreamLeavesAStandbyAtASlowHolder`. The tester's script was late in 2 of 9 runs before, and in none of 4 after.

**Cost.** None beyond the earlier fix's.
