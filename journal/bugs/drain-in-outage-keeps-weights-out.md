# A drain did not make way for other weights while the directory was down

**Found by** reading, and listed as not yet shown by a test.

**How it showed.** After a dispute, every process of a stage was drained during an outage of the directory. One that started with other weights got no work.

**Cause.** A gateway noted a drain only when the directory dropped the holder.

**Fix.** It also notes it when the holder exits.

**Test.** `TestADrainMakesWayForOtherWeightsWhileTheDirectoryIsDown`.

**Cost.** None.
