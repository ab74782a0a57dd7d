# A resume passed over a stream that had been launched again

**Found by** a model reviewer, from the code.

**How it showed.** A client heard nothing for a while, and meanwhile its gateway launched the stream again, as after a freeze or a turn in memory. The resume then ran every step from its cursor a second time. The checker did not compare the two.

**Cause.** The last stage blanked all tokens that its launch began with, so no resume with fewer could use it.

**Fix.** It blanks only those that the client brought, which no cursor of that stream can be below. The record says how many those were, and the checker goes by that.

**Test.** `TestAResumeTakesOverAStreamThatWasLaunchedAgain`: 1,314 steps ran, and now 657.

**Cost.** A new launch of a resume may compute one more chunk that it could have found stored.
