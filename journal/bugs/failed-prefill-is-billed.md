# A request with no token got a wrong bill if it had several lines

**Found by** two model testers. Both shapes came with the rule that a computed prompt is paid for.

**How it showed.** A gateway drained during a long prompt, and the request then failed. It was billed 4,805 tokens, though a failure is free. And three lines of another request gave 896 or 100 cached tokens, by their order.

**Cause.** The rule was applied to each line, and the sum then kept only the furthest.

**Fix.** The sum keeps the most that any line computed, and whether any failed. The rule is applied once, at the end.

**Test.** `TestAPromptThatWasComputedIsPaidForOnce` has these shapes, starting from each line in turn.

**Cost.** Eight bytes for each request in `baton usage`.
