# A client that resumed often was refused until its results were gone

**Found by** `make promises`, in the scene `crowded` on seed 9157. Three more runs of that scene redid 1, 0 and 2 steps.

**Cause.** Some of the scene's clients hang up and resume every few tokens. A completion had 4 privileged resumes at one gateway, and 32 in all. After those it was admitted like a new request, and the full cluster kept answering 429. Stages keep the results of an ended stream for 5 s. In the run that was traced, two stages no longer had them when the resume got in, and one step ran again.

**Fix.** The limits are there to stop the replay of cursors. A resume that has seen new tokens is no replay, so each new token now takes one resume off both counts.

The first form lowered the count in the cursor itself. But traces show that count, so it now only rises, up to the 255 that its byte holds. From there on, only a new token makes a cursor fresh again.

**Test.** `TestAClientThatGetsFurtherKeepsItsPrivilege`. It also checks that the same cursors cannot then be replayed.

**Cost.** A client can make a full cluster take one more resume for each token of an accepted request, and each may need a rebuild. That is still finite, and a completion has one stream at a time. The count of resumes takes up to 12 MB, where it took 4.
