# A search kept a draining stage for 37 s

**Found by** a model tester.

**How it showed.** A stream was handed to a peer, and resumed with an older cursor. The stage left 37 s later, long after its drain's timeout. 95bd87c2 took 5 s.

**Cause.** A holder hands on no result that a search has found, since the resume may come for it. If the resume went elsewhere, nothing ended that.

**Fix.** It lasts 5 s.

**Test.** `TestASearchHoldsADrainOnlyWhileItsResumeMayCome`.

**Cost.** None was measured.
