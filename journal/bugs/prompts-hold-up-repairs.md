# Prompts held up repairs, and each other

**Found by** a model developer, with the simulator's runs of long histories.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A stream waited 20 s to rebuild one position | Trials went before all rebuilds, and one lasted for a whole prompt | They take turns with other work | `TestAPromptOnTrialHoldsNoRebuildUp` |
| A stream waited for a resumed prompt | That counts as a rebuild, and the longest goes first. It also kept its holder from taking copies | It comes after repairs | `TestAResumedPromptHoldsNoRebuildUp` |
| An accepted prompt failed as `stalled` with no fault | Each of three busy stages passed it over for 11 s | That time counts from its last slice there, and an heir that is catching up goes first | `TestAPromptIsNotPassedOverAgainAtEachStage` |

**Cost.** A trial takes up to twice as long on a busy stage.

**What failed.** Making a resumed prompt an ordinary one, or putting it last for good, stalled it in short memory (`TestLongerRebuildsDoNotStarveAShortOne`).
