# A nearly full store stopped every stream of its stage

**Found by** a model tester (`state`).

**How it showed.** Streams outgrew `--memory` while the store's file had room for a chunk, but not for a whole generation. All of them stopped for 29 s beside an idle engine, and many failed as `stalled`.

**Cause.** A generation was paged out if the disk had room for one chunk. Its save filled the file and was abandoned, which freed that room, so the same generation was chosen again, for ever.

**Fix.** A generation is paged out only if the disk has room for all of it, and is otherwise handed back and rebuilt. If the room goes during the save, the disk rests for 5 s, so the next try hands back too.

**Test.** `TestGenerationsThatDoNotFitTakeTurnsWithinThePromise`, with three nearly full disks. A third of the seeded runs with short memory now have one too. The simulator had only good, full and slow disks.

**Cost.** On such a disk, turns in memory cost a rebuild each, as with no disk.
