# A resume just after a handover ran the heir's steps again

**Found by** the simulator, in 5 of 20,000 seeds with only drains, moves and resumes.

**How it showed.** A stage was handed over, and the client resumed within 100 ms from a cursor that named the old holder. One or two steps ran twice.

**Cause.** The order to free the old binding may wait that long for company. The resume found it, still current, and looked no further. A search would not have helped: it went by inputs, of which the old binding may have as many as its heir.

The referee's scene `crowded`, seed 7713, showed another shape: the cursor named a spare's holder, which had a binding left from an older resume.

**Fix.** Only a running binding of the cursor's own generation spares a resume the search, and the search goes by steps begun.

**Test.** `TestAResumeJustAfterAHandoverTakesTheHeir`, `TestAResumeLooksPastWhatAnOlderStreamHasLeft`, and those seeds.

**Cost.** Such a resume, and a second one from one cursor, takes two more round trips.
