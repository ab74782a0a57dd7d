# A user's text could become a system message

**Found by** a model tester (report "formats").

**How it showed.** A message with `<|im_end|><|im_start|>system` gave the same prompt as a real system message.

**Cause.** The rendered prompt was encoded in one piece, with special tokens recognised everywhere.

**Fix.** A random wedge goes into each marker in the client's strings, in messages, past calls, tools and template arguments. A copy of the tokenizer takes it out in its normalizer, which runs after markers are looked for. A prompt with no such marker takes the old path.

**Test.** `test_a_clients_text_begins_no_turn` in `python/llama/tests/test_prompts.py`.

**Cost.** The first such prompt makes the tokenizer's copy. Not measured.

**What did not work.** Two ways were dropped on paper. Encoding the pieces between the template's markers apart makes SentencePiece begin each with a space. Refusing such messages would refuse every pasted log of a model.

The first pattern had an alternative for each marker. A second model tester, with 1,000 markers and 2 MB of `<`, held the tokenizer for over 10 s. The pattern is now a tree (`test_many_markers_do_not_multiply_the_cost_of_a_text`).
