# A drain dropped the only copy off a stream's machine

**Found by** the simulator, in seed 5041 of [long histories](../long-histories.md).

**How it showed.** A machine's loss would have cost 9 s of rebuilding.

**Cause.** The standby was on the stream's own machine, and a reserve was being made on another. When the reserve's holder drained, it was too far behind to replace the standby, so it was dropped.

**Fix.** A reserve that is safer than the standby, and has a second's work or more, stays until it can replace it. The drain waits, within its usual limits.

**Test.** `TestLongHistoriesThatOnceLostTheirProtection`.

**Cost.** Such a drain lasts for the rest of that copy, and then for the next.
