# A resume could join two forks of an inexact model, or two builds

**Found by** a model reviewer, from the code, and a model tester, who got wrong answers with 200 from real processes. The simulator showed both faults.

**How it showed.** Two streams of one completion had gone different ways, as an inexact model's can. A resume of the one took two stages of the other, and its tokens followed from a history that the client never had. And when every stage of a model with no `Settings` was replaced by another build, a resume, or an inexact model's rebuild, finished the old build's answer.

**Cause.** Only the first stage is compared with the history. Later ones are compared with their sources, but not in an inexact model. A cursor named the spec, and not the build.

**Fix.** Such a stage keeps only the positions that the cursor's own generation has accepted, or that came from the same tokens seen. It reads the other inputs again, and the resume starts afresh if they differ. [Checksums of the tokens](inexact-resume-redoes-steps.md) have since taken the place of that. A cursor names the build, and another build refuses it as `other_model`. A running stream fails as `diverged`.

**Tests.** `TestAResumeOfAnInexactModelJoinsNoTwoForks`, `TestAnAnswerIsNotFinishedByAnotherBuild` and `TestACursorNamesTheBuildOfAModelWithNoSettings`.

**Cost.** Four bytes in such a cursor. With no `Settings`, no stream resumes at a new build, even one with the same weights. Cursors of a027db7 name no build, and were taken, which was [a bug too](new-build-finishes-old-answer.md).

**A wrong guess.** The first test passed without the fix. Its old fork had run past the cursor, and the next input gave it away. Only a fork that has stopped short goes unseen.
