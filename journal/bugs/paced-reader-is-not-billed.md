# A client could read an answer and be billed nothing

**Found by** a model tester.

**How it showed.** A client kept its window nearly shut, read 1,000 tokens and hung up. Its bill had no token and no prompt.

**Cause.** Tokens counted only if the connection took their write at once. The rest of a write went out later, and nothing counted it.

**Fix.** A token counts when its write begins. That goes for a stream's last write too.

**Test.** `TestATokenCountsOnceItsWriteBegins`.

**Cost.** A client that is cut off may pay for one write that it never got.

**What was rejected.** Counting after the delayed write leaves the last one free, and a client can make that one large.
