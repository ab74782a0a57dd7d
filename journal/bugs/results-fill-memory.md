# The results of completed streams fill a stage's memory, and accepted work stalls

**Found by** a model tester, who was checking [an earlier fix](hang-up-in-full-memory.md). That fix caused it.

**How it showed.** Six clients asked short resumable questions about a stored document of 30,000 tokens, on stages with 32 MiB. With no fault, accepted questions took up to 33 s, and other streams waited up to 7.8 s for a token.

**Cause.** Each question leaves 8 to 12 bytes for each position for 5 s, the stored ones included. Nothing can free those, and admission did not count them. So it went on accepting, and running streams were paged out or rebuilt for memory that only time could free.

**Fix.** One sum says what new work cannot have: what running generations are expected to grow to, and all kept results. Those count from the moment that their stream ends or their gateway is taken for absent, also while they still have their state. Gateways admit and place by that sum, and stages accept by it.

**Test.** `TestTheResultsOfManyQuestionsStallNoAcceptedWork`. `TestTheResultsOfAFinishedStreamOutlastOtherWork` now presses on the memory with work that cannot be refused.

**Cost.** Requests get 429 while results fill the memory.
