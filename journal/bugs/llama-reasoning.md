# The Llama engine leaked reasoning, and ignored `reasoning_effort`

**Found by** a model tester (report "formats") and a model tester (report "engines").

**How it showed.** A template that opens `<think>` and never closes it gave the thought in `content`. `"reasoning_effort": "none"` got 200, and reasoning.

**Cause.** Only `</think>` in the template counted as a sign of reasoning. The gateway takes `none` for neutral where a model does not declare the field, and the engine did not.

**Fix.** Either tag in the template counts, and so does `<think>` in the vocabulary. Such a model declares the field. `none` turns `enable_thinking` off, or closes the thought in the prompt. What cannot be honoured gets a 400.

**Test.** `python/llama/tests/test_prompts.py`.

**Cost.** More chats have a parser. A model that has `<think>` only in its vocabulary now refuses `none`.
