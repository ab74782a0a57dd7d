# A wiped directory's return took work from healthy stages

**Found by** the simulator, in [seed 307 of `juries`](audit-excuses-tiny-cut.md). The README listed it with no test.

**How it showed.** The directory was wiped, and some stages did not reach it. A gateway was cut off from those, and dropped them. Then the directory went down, and the cut healed. When the directory returned, the gateway took their work away, and four steps ran again.

**Cause.** In the outage, a search had brought those stages back on their peers' word. Such hearsay ended once the watch was up to date. But a directory that was wiped lists a stage only when that has claimed its name again.

**Fix.** Hearsay of an earlier incarnation lasts while the stage answers and has no new name, as that of a guest does.

**Test.** `TestTheReturnOfAWipedDirectoryCostsNoHolderItsWork`. Seed 307 now passes too.

**Cost.** None.

**A wrong guess.** The first scripts had a wipe and an outage in either order, and no cut. None of 720 runs showed it.
