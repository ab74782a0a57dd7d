# A starting gateway kept resumes from an old one that would take them

**Found by** a model tester, in [an earlier fix](resumes-wait-for-tokenizer.md).

**How it showed.** In an upgrade from a027db7 with an `--engine`, one new gateway was killed while the next still started. All five streams failed after 30 s with its 503, beside a healthy old gateway.

**Cause.** The old one rejects `packed_prompt`. The proxy went back to text only if a rejection was the answer that it would report, and a 503 or a 429 from any other gateway outranks that.

**Fix.** It goes back to text after a search in which any gateway rejected the resume and none took it.

**Test.** `TestAnotherGatewaysRefusalDoesNotHideThatTheTokensAreRejected`.

**Cost.** In an upgrade, a few more resumes are tokenized again.
