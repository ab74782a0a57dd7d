# `tool_choice: "none"` took past calls out of the prompt

**Found by** a model tester (report "formats").

**How it showed.** With Hermes' two templates, the model did not see the call whose result it was given.

**Cause.** With no tools, transformers picks the template that prints no calls.

**Fix.** A history with calls gets an empty list of tools, which picks the other. Half of a surrogate pair in a past call, which ended that chat for good, becomes U+FFFD.

**Test.** `test_past_calls_are_shown_when_no_tool_is_offered` in `python/llama/tests/test_prompts.py`.

**Cost.** None.

**What did not work.** An empty list for every folder would be one rule. But a lone template may test `tools is not none`, and would then print its instructions for tools.
