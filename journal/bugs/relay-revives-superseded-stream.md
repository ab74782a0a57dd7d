# A relayed stream that its client had left cut the client's next one

**Found by** seed 711000054 of `cells` at 30607a1.

**Cause.** A gateway resumes a relayed stream by itself if its client cannot. It took any request that asked for no cursors for such a one, though a resume has one already. The revived stream was then the newest, and won.

**Fix.** The relay and the owner now share `Request.HasCursor`.

**Test.** `TestARelayedResumeThatAskedForNoCursorsYieldsToTheNext`.
