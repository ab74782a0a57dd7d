# A resume with another `max_tokens` repeated text

**Found by** a model tester (report "clients").

**How it showed.** A chat ended at `max_tokens` on letters that could begin its stop string. Resumed with a higher limit, it sent them again.

**Cause.** The last token releases held text, and the cursor's check did not say whether a token was the last. A lower limit could drop text in the same way.

**Fix.** The check covers whether the output has reached the limit. A gateway now also checks the cursor before it parses the tokens seen, so a made-up one costs the parser nothing.

**Test.** `TestAResumeCannotMoveTheLastToken`.

**Cost.** A stream that is cut between its last token and its ending cannot pass between this release and the last.

**What did not work.** Putting `max_tokens` itself into the check would have voided every cursor during an upgrade. The server also used to lower the limit to mean that a stop string had been seen, which the new check would refuse, so that is now `Request.Ended`.
