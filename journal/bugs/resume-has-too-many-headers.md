# A request at the limit on headers or fields lost its resume

**Found by** a model tester, as a lead from [the same fault in a body's size](resume-too-large.md).

**How it showed.** A request with 200 header lines, 16 KiB of them, or 1,024 fields was accepted. Its resume got 431 or 400.

**Cause.** A resume adds a cursor and the tokens seen, and it had the same limits.

**Fix.** A head with a cursor has 2 KiB and 8 lines more, which also covers what a gateway adds when it passes one on. The cursor may come last, so every head is read that far, and refused afterwards. `seen_token_ids` and `packed_prompt` do not count as fields.

**Test.** `TestARequestAtTheLimitsOnHeadersAndFieldsCanBeResumed`.

**Cost.** An unfinished head can hold 2 KiB more.
