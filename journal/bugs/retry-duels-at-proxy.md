# A retry through the proxy duelled with its first try

**Found by** a model tester.

**How it showed.** A client retried with its ticket or cursor while the proxy still had its first connection. One request was billed about 30 times, and its answer was computed twice.

**Cause.** Each try cut the other at the gateway. The proxy took each cut for a lost gateway, and resumed. Past the fourth, each resume was [billed as a replay](spent-cursor-runs-for-free.md).

**Fix.** A gateway says when a cut is for another stream of the same completion. If the caller has the ticket or the cursors, the proxy then ends its stream. It still resumes once for each earlier try of its own, since one of those may have come late.

**Test.** `TestARetryEndsTheTryThatItsClientLeftOpen`, with one proxy and with two. It failed without the fix.

**Cost.** A first try that had itself been resumed [could cut the retry](abandoned-try-fails-its-retry.md).

**What was rejected.** A table of completions at the proxy would miss a retry through another proxy. Never resuming such a cut would fail a stream whose own late try had caused it.
