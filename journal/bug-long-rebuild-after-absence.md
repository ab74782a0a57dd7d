# A stream with a costly context fails after its gateway's absence

**Found by** the simulator, while [stages were made to rebuild together](bug-stages-rebuild-in-turn.md). It is still open.

**How it shows.** A prompt takes 36 s. Its gateway is away for 9 s, and the stream then goes on there or is resumed. It fails as `stalled`, with idle stages.

**Cause.** The stages have kept only results, so heirs rebuild the state, and no new position passes meanwhile. The results are kept so that no step runs twice, which comes first.

**Test.** `TestKnownALongRebuildAfterAnAbsenceFailsAStream`.

**What did not work.** Launching the stream again when no stage has state or an undelivered result saved 11 of 12 runs. But its positions then count as steps again, which `TestAResumeOfAFinishedStreamRedoesNoStep` forbids, and it cannot help a token that has stopped halfway, as it usually does with a slow model.

**To try.** Keep the state in the store. Or count such a rebuild as progress, once, as for a stored prompt before its first token. The checker and the promise would have to say so too.
