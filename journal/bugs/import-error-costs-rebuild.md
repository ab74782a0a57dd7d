# A failed import costs a rebuild if its chunks are gone

**Found by** a model developer, in the simulator. It is partly fixed.

**How it shows.** A long stream's only standby fails an import as it takes over. Nothing is known of the engine's state then, so it must begin again from its chunks, or else be rebuilt: 7.2 s against 0.7.

**Cause.** With no disk, the chunks were kept only while half of the memory was free, since they counted as used.

**Fix.** They are kept while any is free, and count as free everywhere, as cached prefixes do. They are the first thing to go.

**Test.** `TestAnImportErrorCostsNoRebuildIfItsChunksFit`, which failed without the fix.

**Cost.** Memory that was idle.

**Still open.** With no disk, the state and its chunks may not both fit (`TestKnownAnImportErrorCostsARebuildIfItsChunksDoNotFit`). Refusing such a stream would halve the longest that a stage can run. A copy that ran the stream before has no chunks, and saving them would cost each handover a whole export. Neither was built.
