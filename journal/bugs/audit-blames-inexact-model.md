# The audit blamed an inexact model for its rebuilds

**Found by** reading the simulator, which blanked some checksums of an inexact model before the checker saw them. A real record has them.

**How it showed.** Without that help, 300 seeds of the `forks` mode gave 3 reports of a broken promise. The last stage had been rebuilt with other tokens than the gateway had read, as such a model may.

**Cause.** The record did not say that the model was inexact.

**Fix.** A generation's first event says so. What its gateway has read is then not compared with the log of a last stage's heir. The simulator hides nothing any more, and so checks more than it did.

**Tests.** `TestOnlyAnInexactModelMayRebuildOtherTokens`, and every seed with an inexact model.

**Cost.** 7 bytes a generation. Older records do not say, and are judged as exact.
