# Long answers with `logprobs` filled the last stage

**Found by** a model tester of the clients.

**How it showed.** With no fault, 100 answers of 2,000 tokens on stages of 16 MiB fell from 4,300 tokens a second to 100, and waited up to 15 s.

**Cause.** A binding keeps its notes for life, paging frees none, and admission counted them only to see that one request fits alone.

**Fix.** Stages report what their notes would take at `max_tokens`, and that must fit half of the memory after a loss. A generation's notes are taken to be as long as its own so far, and 2 KiB before its first token. A request that this guess would refuse first waits for the real figure.

At first the new request itself also counted at 2 KiB, which no waiting corrects. Doubled, and doubled again for a loss, that filled a stage: two replicas accepted 2 requests where one accepted 11. It now counts at the longest note that its gateway has seen, and they accept 20. That was not enough for a burst with slow first tokens: 16 of 30 chats were refused on an idle cluster. So `logprobs` alone now gets room for just the `top_logprobs` that it asks for, and only a model's own fields start at 2 KiB.

**Tests.** `TestOnlyTheNotesThatAStageCanHoldAreAccepted` and `TestTwoReplicasTakeTheNotesThatOneCanHold`.

**Cost.** Fewer requests with notes are accepted, the more so in a burst, or if `max_tokens` is far above their answers. A model whose notes grow much longer late in an answer can still overfill a stage.

**What was not done.** Dropping the notes that the gateway has had. A slow client can be any distance behind, and its resume would then need those steps run again.

The tester also saw the process grow by 2.5 times a `--memory` of 16 MiB, where the manual said 1.5. The soft limit leaves Go's runtime 16 MiB on purpose, so only the manual was changed.
