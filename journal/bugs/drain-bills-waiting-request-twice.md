# A drain billed a request twice if it had waited two minutes

**Found by** a model tester.

**How it showed.** A gateway was drained 130 s into a prefill. The proxy's resume was billed as a second request.

**Cause.** Only a token renewed a cursor, and [an expired one is billed anew](spent-cursor-runs-for-free.md).

**Fix.** With each keep-alive, a gateway signs the latest cursor again, for a client that sends `Baton-Cursor`. The proxy and the Go client keep it.

**Test.** `TestTheCursorOfAStreamThatWaitsIsRenewed` and `TestAResumeBringsTheRenewedCursor`. Both failed without the fix.

**Cost.** One cursor a second for each such stream while it is idle.

**A second shape.** At first the proxy kept the renewals to itself. Another model tester killed it 126 s into a prefill, and its client's resume was billed anew. It now passes them to a client that asks.

**What was rejected.** A cursor sent only at a drain's cut would not help after a death. An `id:` line with no data breaks the Python SDK, so this is a comment.
