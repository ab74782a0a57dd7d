# A client could lose an answer that had been written

**Found by** model testers (reports "guards" and "clients").

**How it showed.** Python's http.client got a broken pipe, and not the 413 or 401, for a body of 4 MB. In a test, a draining proxy cut off the end of a slow client's reply.

**Cause.** net/http discards only 256 KiB of an unread body, and then resets the connection. The proxy gave all that was still unsent 1 s once its last handler had returned.

**Fix.** A large unread body is discarded for up to 2 s. The proxy's drain waits for the last writes, within its timeout.

**Test.** `TestAClientCanFinishSendingABodyThatIsNotWanted` and `TestADrainWaitsForTheEndOfASlowClientsReply`.

**Cost.** A client that has stopped reading can hold a proxy's drain for 60 s.
