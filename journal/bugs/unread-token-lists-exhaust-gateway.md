# Unread replies of `/tokenize` exhausted a gateway

**Found by** a model tester.

**How it showed.** Sixteen gzipped requests of 4 KB took 1.5 GiB. Each reply had about 48 MB, and the client read none.

**Cause.** Only bodies were counted, and only until they were parsed. Nothing that a request held after that counted against anything.

**Fix.** Each request has a tab with its key until its reply is written. The tab covers its prompt, fields, echoed fields, tokens, log-probabilities and unwritten bytes. What is known in advance is reserved, or the request gets 429. What grows later becomes a debt if the key's share lacks room. A debt gets only that key's new requests refused, so no accepted request fails. Resumes have a pool of their own.

Going through the other paths found three more copies:

- An unstreamed reply with log-probabilities was kept as JSON. It is now formatted as its client reads, as token lists are.
- A shared writer formatted every waiting token for a client that had stopped reading. It now takes 64.
- A resume that no other version's gateway took kept its body for its whole stream.

**Test.** `TestAnUnreadReplyIsNotKeptAsJSON`, `TestWhatARequestKeepsCountsAgainstItsKeyUntilItEnds`, `TestAResumeHasMemoryOfItsOwn` and `TestADebtRefusesOnlyItsOwnKeysLargeRequests`. Sixty unread requests now peak at 564 MiB, and sixty that are read at 104 MiB, against 694.

**Cost.** A gateway refuses long prompts once its running ones have about 60 million tokens, past 8,000 each. A long reply is formatted twice, so that it keeps its `Content-Length`.

**What was rejected.** Taking growth from the pool by force would let one key's debt refuse other keys. Reserving by `max_tokens` would refuse ordinary clients that set it high.
