# Two passing errors stalled a long stream

**Found by** a model tester, with real processes.

**How it showed.** A stream of 5,990 tokens met one error, and another at its heir. The third replica rebuilt it at four positions a call, and it failed as `stalled`.

**Cause.** After two reported failures, a canary precedes each of a request's calls. Such jobs were not timed, and calls only grow as they are timed. So an engine that had served nothing stayed at its first size.

**Fix.** Every call that works is timed. The canary's time is taken off.

**Test.** `TestTwoErrorsDoNotStallALongStream`.

**Options.** Vetting only new positions was not built. A request can fail in a rebuild alone, and a long prompt would still crawl.
