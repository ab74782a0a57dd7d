# A prompt was blamed for an engine that had died before it

**Found by** CI, where `TestATokenizerOutlivesItsProcess` failed once.

**How it showed.** A prompt that came just after its tokenizer was killed got an error, and was not tried on the new one.

**Cause.** The reader looked for unread bytes when the engine ended, and closed the socket a moment later. If a child of the engine still held the socket, a request could be written in between, and counted as read.

**Fix.** The reader shuts the socket for writing before it looks.

**Test.** `TestARequestThatFollowsTheEnginesEndCountsAsUnread`.

**Cost.** None.

**What failed.** Hundreds of runs on two crowded cores did not repeat it. A sleep of 20 ms in the gap did, five times of five, and then none of 20 with the fix.
