# A streamed response counted one reasoning token too many

**Found by** a model tester.

**How it showed.** A streamed `/v1/responses` that ended within a character of reasoning had `output_tokens: 7` and `reasoning_tokens: 8`. Whole, or through the proxy, it had 7.

**Cause.** A gateway splits a chat's ending in two for OpenAI's Go SDK, and did so before it translated the chat too. The first half has no finish reason, and passed for a token.

**Fix.** A response's ending is not split, as at the proxy.

**Test.** `TestReasoningThatWasHeldBackIsNoToken`.

**Cost.** None.
