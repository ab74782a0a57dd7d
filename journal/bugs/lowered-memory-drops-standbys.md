# A lowered memory limit dropped standbys that the disk had room for

**Found by** a model developer, when [a try at another fix](copy-lags-long-calls.md) changed the moment at which copies came in three tests.

**How it showed.** A stage's limit fell below what it held, as when another stage joins its container. It dropped 33 of 37 standbys.

**Cause.** They go to the disk one at a time. Meanwhile the store had less than no room, so each that was sent a copy was given up.

**Fix.** The store always has its buffers.

**Test.** `TestALoweredMemoryLimitDropsNoStandby`, which failed without the fix.

**Cost.** A stage that is over its new limit may take a sixteenth of that more, until the standbys have left.
