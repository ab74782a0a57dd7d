# The checker counted the end of a rebuild as steps that ran again

**Found by** the simulator, as seeds 70054774, 91008528, 93018062 and 94041850.

**How it showed.** One step was said to be redone, though nothing had failed. A stage had been handed to an heir that rebuilds, and the client resumed before that was done, from a cursor below the heir's resume point.

**Cause.** A resume records all that it computes as steps, and the checker counted those beyond the cursor. But the heir had to compute them anyway. With or without the resume, each position runs once as a step and once more for the move.

**Fix.** The checker leaves out what the very binding that a resume takes over had yet to rebuild. Every position from that heir's resume point on is judged as before.

**What failed at first.** Only the count was corrected, and only after a handover. That missed an heir's heir, a second resume, and an old binding whose order to end was still on its way.

The second attempt excused too much, as a model tester saw: also what the heir had rebuilt already. Now the excuse holds only if the resume starts where that heir had got to.

**Tests.** `TestAResumeThatEndsARebuildRedoesNoStep`, which also counts the runs of each position itself, and `TestAResumeIsExcusedOnlyWhatAnHeirHadYetToRebuild`.

**Cost.** None.
