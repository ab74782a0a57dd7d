# A slow disk failed every next turn

**Found by** a model tester of the core.

**How it showed.** With reads at 15 MB/s, four second turns all failed as `stalled`. Computing them from nothing takes about 10 s.

**Cause.** The store counted as slow only after 250 ms with no answer. A disk that answers steadily never was, however little it gave.

**Fix.** The store measures its time for each chunk. A binding gives its read up if that costs over twice its recomputation, and those that wait would lose over a second together. New bindings then leave the store alone for 5 s.

**Test.** `TestATurnIsRecomputedIfThatIsQuickerThanItsDisk` in the simulator.

**Cost.** For those 5 s no turn is reused at that stage, even one that is in memory.

**What did not work.** At first only the read was given up. That passed with one stage, and failed the case, whose heir found the same chunks and began to read them again. The test now has two stages. Timing each batch, in place of the silence, was dropped on paper: the case's batches take about 140 ms.
