# A turn lost the save that it had started from

**Found by** the simulator, as seed 5820 of the long histories.

**How it showed.** With no fault and ample memory, a conversation's next turn was dropped for having "no room". Its standby took over, and had no copy of its own for some seconds.

**Cause.** The turn before was still being saved, behind a drain's copies. The new one counted on its last chunks, but hurried their save only when its import reached them. By then the save had been given up, after 5 s with no progress.

**Fix.** The save is hurried as soon as a binding starts from it.

**Test.** `TestATurnKeepsTheSaveThatItStartsFrom`.

**Cost.** Such a save leaves the paced work a little sooner.
