# A resume of an inexact model runs steps again

**Partly fixed.** The rest is the known issue `inexact-resume-redoes-steps`.

**Found by** a model developer, who read the code, and a model tester, on real processes.

**How it showed.** A resume threw all its state away, and every step ran again. No token that the client had seen changed.

1. The stream had completed, and a stage had been rebuilt at any earlier time, or had started from another run's stored prompt.
2. A stage was rebuilt after the client's cursor.

**Cause.** A resume has each stage compare its old inputs with what its source has now, since two streams of one completion may have gone different ways. A source that had forgotten those outputs sent the checksum of its whole log, so any earlier difference counted (1). A source that has rebuilt them really has others (2).

**Fix for 1.** The source also sends its checksum at the start of those outputs. The reader can then compare just them, as it does when it gets the bytes.

**Tests.** `TestAResumeOfAnInexactModelRedoesNoStepLongAfterARebuild` and, for 2, `TestKnownAResumeOfAnInexactModelRedoesStepsAfterARebuild`.

**Cost.** Four bytes in such a message.

**Why 2 is open.** Skipping the comparison would join two forks, which gives a wrong answer: see [that bug](bug-resume-joins-two-answers.md). A fix needs a checksum of the tokens themselves at every stage, and only the first stage sees those. That was not built.
