# Two retries of one ticket both ran (partly open)

**Found by** seed 91801918 of `MODE=tickets` on 298d1883, one in 83,000.

**How it showed.** A client sent two retries 9 ms apart, and left both open. Neither named a cell. Both ran, on different stages.

**Cause.** Such a retry first asks every cell for an earlier try. Each found none, since the other had not started. Each then started as a new request, with no search, and so with no rank by which the holders could order them.

**Fix.** A retry that has found nothing still starts with a resume's search, in the cell that admits it. So does one that names its cell. It costs one more round trip before its first step.

**Test.** `TestTwoRetriesAtOnceInOneCellRunEachStepOnce` ran 598 steps again, and now none.

**Still open.** If the two start in different cells, no holder hears of both (`TestKnownTwoRetriesAtOnceInTwoCellsBothRun`). The first search would have to take a rank in every cell, and be repeated until no cell had a higher one. That is the search that [an overloaded fleet cannot afford](../retries-name-their-cell.md). It was not built.
