# The checker counted the end of a rebuild as steps that ran again

**Found by** the simulator, as seeds 70054774 and 91008528.

**How it showed.** One step was said to be redone, though nothing had failed. A stage had been handed to an heir that rebuilds, and the client resumed before that was done, from a cursor below the heir's resume point.

**Cause.** A resume records all that it computes as steps, and the checker counted those beyond the cursor. But the heir had to compute them anyway. With or without the resume, each position runs once as a step and once more for the move.

**Fix.** The count leaves out what the very binding that a resume takes over had yet to rebuild after a handover. No verdict has changed: a result that some holder still had must not be computed again.

**Test.** `TestAResumeThatEndsARebuildRedoesNoStep`, which also counts the runs of each position itself.

**Cost.** None.
