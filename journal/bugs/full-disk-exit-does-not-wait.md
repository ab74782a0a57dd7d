# An exit tried a full usage disk only once

**How it showed.** A model tester stopped a gateway whose disk was full, and made room 2 s later. It had left after 113 ms. One of 1,070 requests was billed, and `baton usage` showed no gap.

**Cause.** The 5 s were a limit on one try, which only a hung disk used.

**Fix.** The exit tries every 100 ms. If it must give up, it leaves an empty file whose name has the number of lost lines, since a disk with no free block usually still takes a name. `baton usage` reports them as dropped.

**Test.** `TestAnExitWaitsForAFullDiskAndTellsOfWhatItLoses`.

**Cost.** Such an exit takes up to 5 s.
