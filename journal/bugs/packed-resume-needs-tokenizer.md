# A packed resume needed the tokenizer for its stop strings

**Found by** a model tester.

**How it showed.** With the gateway's engine down, a completion's resume by `packed_prompt` got 503 if it had a `stop`.

**Cause.** Each resume encoded its stop strings again, to find those that name special tokens.

**Fix.** The packed prompt carries those tokens too.

**Test.** `TestAPackedResumeWithStopStringsNeedsNoTokenizer` and `TestAPackedPromptBringsItsStopTokens`.

**Cost.** A gateway of 95bd87c2 rejects such a packed prompt, and the client then sends the text.

**What is left.** A resume's declared fields needed [a fix of their own](packed-resume-waits-for-fields.md).
