# A turn that only a later stage had stored failed for good

**Found by** a model tester (`half-stored-turn-stalls`).

**How it showed.** After stage 0 was restarted, the next turn of a 35 s prompt failed as `stalled`, and so did its retry.

**Cause.** Only outputs of the last stage counted as progress. It had sent them all at once, from its store.

**Fix.** Every 5 s of a long prompt, a stage tells the owner how far it is. Before the first token, a new highest position counts as progress if a later stage has it stored.

**Test.** `TestAPromptThatOnlyTheLastStageHasStoredIsNotStalled`.

**Cost.** One message for each 5 s of a prompt.

**What failed.** Counting every such message let six seeded runs go 30 s with no ending: one heir after another climbed past what the lost ones had told. So only a binding's second message counts, and those after it.

It also kept a request alive after that later stage had been lost for good. A position now counts only if every later stage has it and is still heard (`TestAStageThatCatchesUpKeepsNoRequestAliveThatCannotEnd`). The checker took an heir's resume point for lost work, also where it lay beyond all that the stage had ever had.
