# Hung reads of the store took a stage's memory

**Found by** a model tester of the core.

**How it showed.** Reads of one replica's store hung while writes worked. The stage came to hold 11.4 of its 12.6 MB, and its streams stalled beside an idle peer.

**Cause.** A chunk gets its buffer when its read is queued, and a read that the disk has cannot be called off. The stage went on paging generations out, and queued their reads behind the hung one.

**Fix.** A disk that is slow to read is given no more reads, and nothing more to keep. A read that waits is called off when its user gives up.

**Test.** `TestReadsBehindAHungOneTakeNoMemoryOnceGivenUp` in `internal/stage/store`.

**Cost.** While reads are late, standbys stay in memory.

## What the disk had been given still took too much

A second model tester let 28 next turns ask for their chunks within the hang's first 250 ms. Those buffers stayed taken, so two accepted prompts of 26 MiB in a stage of 32 got no token, and all others got 429.

Reads in flight now have a limit, as writes had, and both together fit the store's own buffers. The rest wait in the store, and are freed as soon as their user leaves (`TestHungReadsKeepNoMemoryFromARequest`). The cost is that a stage with under 512 MiB has half as many bytes of writes in flight.
