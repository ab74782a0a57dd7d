# A resume of an inexact model runs steps again after a rebuild

**Open.** It is the known issue `inexact-resume-redoes-steps`.

**Found by** a model developer, who read the code, and then in the simulator.

**How it shows.** A stage is rebuilt, and its outputs differ from the lost ones. If the client then resumes from a cursor that is older than the rebuild, or after the stream has completed, every stage starts afresh: 124 and 237 steps ran again, in a stream of 60 tokens on three stages. No token that the client had seen changes. A resume from a later cursor of a stream that still runs redoes nothing.

**Cause.** A resume has each stage compare its old inputs with what its source has now, since two streams of one completion may have gone different ways. A rebuilt source differs too, in its outputs and in all its later checksums.

**Test.** `TestKnownAResumeOfAnInexactModelRedoesStepsAfterARebuild`.

**Why it is open.** Neither of these was built.

- Skipping the comparison would join two forks, which gives a wrong answer: see [that bug](bug-resume-joins-two-answers.md).
- A rebuilt stage could go on from its reader's checksum. That would cover only cursors after the rebuild.

A fix needs a checksum of the tokens themselves at every stage, and only the first stage sees those.
