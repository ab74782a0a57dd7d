# A test of tenants took a resume's own work for another client's

**Found by** a model developer. It failed 22 runs of 300 without the race detector, and none of 200 with it.

**How it showed.** "Another client's state was reused", by 128, 256 or 384 positions.

**Cause.** The test, not the system. A resume that finds nothing at one stage is launched again, and takes over the slices that its first try has computed at the stages before. A trace showed only such takeovers, and the stages computed the whole prompt each time.

**Fix.** The test demands that every position was computed.

**Test.** `TestOnlyTheSameClientResumesFromAGenerationsState` passes 300 runs, and fails if holders do not compare tags.

**Cost.** None.
