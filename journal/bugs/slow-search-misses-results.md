# Results left a draining holder while a search waited for it

**Found by** a model tester, as a lead, and shown by random scripts in the simulator.

**How it showed.** A gateway's link to one holder was dead, and that holder drained during a resume's search. The resume ran 119 steps again.

**Cause.** The holder handed the results to a peer that had already answered, and left before the question reached it.

**Fix.** If a leaving holder has not answered when it is given up, the search asks the others once more.

**Test.** `TestASearchAsksAgainIfAHolderLeavesWithoutAnswering`.

**Cost.** One more round of questions for those resumes.
