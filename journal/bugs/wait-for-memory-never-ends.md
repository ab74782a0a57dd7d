# A wait for memory had no way out

**Found by** a model tester (`state`).

**How it showed.** A request that nearly filled a stage failed as `stalled` after that stage's disk had hung. So did a running stream after a scale-out had cut its stage's share.

**Cause.** Up to 8 MiB of writes stayed with the hung disk. A lower limit applied at once. In both cases the first waiter could never be served, and nothing gave it up.

**Fix.** Writes in flight are limited to the store's own buffers. A generation that no longer fits alone gets its memory on top of the new limit, up to the old one, and can move to any peer that had that. A waiter for which nothing can make way is handed back after 2 s.

**Test.** `TestAHungDiskKeepsNoMemoryFromARequest` and `TestAStreamOutlastsALimitThatItNoLongerFits`.

**Cost.** A stage stays above a lowered limit until such a generation ends.
