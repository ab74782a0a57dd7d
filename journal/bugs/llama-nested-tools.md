# One small request stopped a Llama gateway

**Found by** a model tester (report "engines").

**How it showed.** A schema of 48 KB, nested 400 deep, became a prompt of 38 MB, and other chats waited up to 25 s.

**Cause.** A template's `tojson(indent=4)` grows with the square of the depth, and any rendering was tokenized.

**Fix.** JSON nested over 64 deep is refused before the template runs. So is a rendering over eight times its request, plus 256 KiB, before it is tokenized.

**Test.** `test_a_request_that_would_swell_is_refused` in `python/llama/tests/test_prompts.py`.

**Cost.** None. The case's request gets its 400 in 32 ms.

**What did not work.** A limit of the context times the longest token's bytes is exact, but is about 16 MB for a real model, which is too much to tokenize.
