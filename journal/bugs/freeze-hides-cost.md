# After a freeze, a stage took rebuilds for nearly free

**Found by** the simulator, as seed 1366 of the long histories.

**How it showed.** Half a minute after a freeze, a stage made a call of 5 s for a rebuild, and a stream waited 6.6 s. It had also reported a fifteenth of its exposure.

**Cause.** The time of a freeze is taken off a call's. But the engine had finished its call meanwhile, as one in another process does, so 32 positions seemed to have taken 0.3 ms.

**Fix.** Nothing is learned from such a call.

**Test.** `TestAFreezeDoesNotMakeARebuildLookCheap`.

**Cost.** None.
