# The Llama engine gave tool results to the wrong calls

**Found by** a model tester (report "formats").

**How it showed.** Results sent in the order in which they finished, each with its right id, were answered as if swapped.

**Cause.** Qwen's and Hermes' templates print no id, so only a result's place names its call. The engine kept the client's order.

**Fix.** Results are sorted by their calls. If one is missing before another, or names no open call, the request gets a 400. Results with no known id at all keep their order. A chat with several system messages, of which the template drops one, is refused likewise.

**Test.** `python/llama/tests/test_prompts.py`.

**Cost.** None.

**What did not work.** The report suggested sorting in the gateway, for every engine. That would change what other models are given, though they get the ids and may use them.

The first fix looked only at the last message with calls, so it refused two calls in two messages. A second model tester found that (`test_calls_may_be_in_messages_of_their_own`).
