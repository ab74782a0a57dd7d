# A trace missed records that waited for a hung disk

**How it showed.** A model tester froze the history's disk, and `trace` did not find a request that had completed since.

**Cause.** A search looked in memory only after a flush, and gave nothing if that was late.

**Fix.** A late search returns what waits in memory.

**Test.** `TestAHungDiskHoldsUpNeitherLookupsNorTheExit`.

**Cost.** None.
