# A drain's results kept accepted work from its memory

**Found by** the simulator, in seed 7007266.

**How it showed.** A stream on a draining stage with no peer waited for memory, and failed as `stalled`.

**Cause.** The stage put late results on its disk to make room. As it was draining, it read them back at once to hand them on, and each then stayed in memory for 5 s. They were never all out at the same time.

**Fix.** A drain reads results back only while no stream waits for memory, or once it has timed out.

**Test.** `TestADrainLeavesItsMemoryToAcceptedWork`.

**Cost.** Those results go to a peer later.
