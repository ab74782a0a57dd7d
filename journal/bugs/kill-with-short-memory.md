# With no disk and short memory, one kill cost 13 s or more

**Found by** a model tester (`reproduced`).

**How it showed.** Two replicas with `--store memory` ran 36 streams. After one kill, streams waited 13 s, and some over 20.

**Cause.** What the survivor could not hold was rebuilt for each turn in memory, and nothing limited that. Also, the longest rebuild went first, so longer ones that kept coming starved a short one.

**Fix.** A stage with no disk, or a small one, admits only what its peers could hold or rebuild in 2.5 s. That goes by `max_tokens`. The time that a rebuild has waited counts as length.

**Test.** `TestWithNoDiskOnlyWhatASurvivorCanRebuildIsAccepted`, `TestWithNoDiskAKillAmongUnusuallyLongAnswersCostsUnderFiveSeconds` and `TestLongerRebuildsDoNotStarveAShortOne`.

**Cost.** Two such replicas fill only about half of their memory, and ten nine tenths. They fill less where answers are far shorter than `max_tokens`, which is 4,096 for a chat that sets none.

**What failed.** The first version let a stage whose engine had never run take everything. That is how the starvation showed: waits of 29 s where a round of all streams takes about 10.

The second went by recent answers once 16 had ended. Answers that then turned out long overfilled the survivor again, and by that time a stream can only be paused or failed. Each stage now reports what its generations could grow to.
