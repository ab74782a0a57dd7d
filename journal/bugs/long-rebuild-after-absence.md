# A stream with a costly context failed after its gateway's absence

**Found by** the simulator, while [stages were made to rebuild together](stages-rebuild-in-turn.md).

**How it shows.** A prompt takes 36 s. Its gateway is away for 9 s, and the stream then goes on there or is resumed. It fails as `stalled`, with idle stages.

**Cause.** The stages have kept only results, so heirs rebuild the state, and no new position passes meanwhile. The results are kept so that no step runs twice, which comes first.

**Fix.** The rebuild of a state that its holder gave up counts as progress, once for each position, as a stored prompt's does. In a027db7 the same work counted, as the steps of a new generation. The record says which heirs these are, and the checker and the promise follow the same rule.

**Tests.** `TestALongRebuildAfterAnAbsenceFailsNoStream` and `TestARebuildAfterAnAbsenceIsProgressOnlyOnce`.

**Cost.** Such a stream can wait over 30 s for a token, for as long as its rebuild advances. If the heir is lost, what it had not told of [can count twice](rebuild-counts-as-progress.md).

**What did not work.** Launching the stream again when no stage has state or an undelivered result saved 11 of 12 runs. But its positions then count as steps again, which `TestAResumeOfAFinishedStreamRedoesNoStep` forbids, and it cannot help a token that has stopped halfway, as it usually does with a slow model.
