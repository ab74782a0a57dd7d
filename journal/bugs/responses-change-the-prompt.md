# `/v1/responses` changed the prompt, and miscounted reasoning

**Found by** model testers (reports "clients" and "formats").

**How it showed.** The assistant's messages "1" and "2" reached the model as "12". A tool's members came sorted by name. A thought of 22 tokens counted as 8.

**Cause.** Every assistant item joined the present turn. Tools went through Go maps. Only chunks with text were counted, and part of a character has none.

**Fix.** Text or reasoning after a turn's text begins a new message, unless the turn has a call. A tool keeps its order. A token with no text counts as what comes next.

**Test.** `TestTwoRepliesStayTwoMessages`, `TestARequestBecomesAChat` and `TestReasoningTokensIncludeThoseWithNoTextYet`.

**Cost.** Such requests have other prompts than before, so they get other answers. White space and the marker at a thought's end count as the answer's.
