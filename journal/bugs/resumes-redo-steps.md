# A resume ran steps again

**Found by** a model tester (report `reproduced`).

**How it showed.** With no process dead or paused, steps beyond the cursor ran twice: 60 if a stage had been drained while the client heard nothing, 49 in a second resume from one cursor, and the whole rest of the answer if the client's hang-up never arrived.

**Cause.** State was found only at the holder, and under the generation, that the cursor named. An older stream that lost its state to a resume started afresh, in case it still had a client.

**Fix.**

- A binding's tag now names its completion, and a client's resume takes any earlier binding with that tag.
- A holder that lacks the running binding declines, and computes nothing. The gateway asks that stage's other holders, and launches the resume again. The usual resume still takes no extra round trip.
- The older stream is cut.
- The checker compares a resume with all earlier generations of its completion, counts every step that it repeats, and fails if a healthy holder still had the result.

**Tests.** `TestAResumeRunsNoStepAgainWhateverItsCursorMissed` and `TestAResumeMayNotPassOverAHealthyHolder`.

**Cost.** A resume whose state has moved or gone waits two more round trips, or two permits for a silent holder, and sends one message to each holder of the stage. A client can no longer keep a stream open beside its resume.

**Not chosen.** The report proposed to number the resumes. Two from one cursor have the same number, and one that sat in a paused gateway arrives last though it is the older. So the last to arrive wins, and the loser gets a cut, from which a live client simply resumes. A gateway that wakes from a freeze still takes only its own generation's bindings.
