# A resume of an answer that had stopped began a rebuild

**Found by** a model developer.

**How it showed.** A client missed the end of an answer that ended at a stop string, and resumed. It got the right tokens, but every stage rebuilt the stream's state for nothing.

**Cause.** A finished stream leaves its results, but no state. The resume got its tokens from those, and sent the last one round again before the server had found the stop string in it. Only the server can find that, since it takes the text and perhaps a parser.

**Fix.** When the server ends a stream, the stages keep the length and checksum of its tokens with its results. A resume that has given those same tokens ends there. Its server finds the stop among them, since a cursor covers the stop strings. A Go caller asks for this with `Request.Stops`, because one that calls `Complete` for other reasons may want more later.

**Tests.** `TestAResumeOfAStoppedStreamRebuildsNothing` and `TestAResumeOfAnAnswerThatStoppedRebuildsNothing` failed without the fix. `TestOnlyTheSameTokensEndAtAStop` and `TestAResumeGoesPastAnEndThatItsReaderMayNotRepeat` guard against ending an answer early.

**Cost.** Eight bytes in three messages. A stream that was cut before its server had read the stop string leaves no mark, so its resume can still run a few tokens past it.

**Rejected, unbuilt.** Waiting for the server's word on the last token needs a message through relays, and lets a client that reads slowly stall its own generation. Waiting for a fixed time would delay every resume that does need the rebuild.
