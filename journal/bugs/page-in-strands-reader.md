# A reader waited for a log that had come back from the disk

**Found by** the simulator, as seed 1059118.

**How it showed.** With short memory and a slow disk, a stage was rebuilt, and streams failed as `stalled` though nothing else ran.

**Cause.** The heir needed its source's log from the start, and that was paged out. Readers were served only when all the state was back too. If the source gave its state up just before, for a read that was too slow, nothing served them again.

**Fix.** Readers are served whenever a part of the log comes back.

**Test.** `TestAReaderGetsTheLogOfAPageInThatIsGivenUp`, in which 3 of 30 seeds stalled.

**Cost.** None.
