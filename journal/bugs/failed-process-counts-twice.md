# A process that failed and then ended counted as several

**Found by** the simulator, with seed 2964, after an earlier form of [another fix](new-gateway-admits-loser.md) had shifted its timing.

**How it showed.** An engine gave errors under a request, and its process then ended. After three errors the request counted as having ended four processes, and had no more tries.

**Cause.** An error counts as fatal once its process has gone, and the record has an entry for each error and one for the loss.

**Fix.** `Record.ended` counts each process once, by its first failure.

**Test.** `TestAProcessThatGaveErrorsBeforeItEndedCountsOnce`.

**Cost.** None was measured.
