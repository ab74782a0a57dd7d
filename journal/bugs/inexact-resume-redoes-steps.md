# A resume of an inexact model ran steps again

**Found by** a model developer, who read the code, and a model tester, on real processes.

**How it showed.** A resume threw all its state away, and every step ran again, if a stage had been rebuilt after the client's cursor or had to be for the resume. No token that the client had seen changed.

**Cause.** A resume has each stage compare its old inputs with what its source has now, since two streams of one completion may have gone different ways. A source that has rebuilt them has other bytes, though its tokens are the same. And a rebuilt last stage may have other tokens than it first gave.

**Fix.** In an inexact model, the checksums of every log but the last are those of the tokens, and travel with the outputs. Stages then compare them just as in an exact model, so two special cases have gone: `vouched` and `Rebase`. A stage that a resume takes over also tells the gateway which tokens it has followed beyond the cursor, and those stand against a rebuilt last stage's.

**Tests.** `TestAResumeOfAnInexactModelRedoesNoStepAfterARebuild` and `TestAResumeOfAnInexactModelRedoesOnlyAStageThatIsLost`. The simulator's seeds now include inexact models, and check that each token follows from its client's own history.

**Cost.** Four bytes for each position between two stages of an inexact model. If a request has notes, such as log probabilities, those of a lost last stage are gone. Its heir's token then stands, and if that differs the other stages rebuild for the new history.

**What did not work.** Comparing only the outputs that the client had missed helped after earlier rebuilds, and not after later ones. Skipping the comparison [joins two forks](resume-joins-two-answers.md).

**What this left** was `inexact-resume-with-notes-redoes-steps`, until [the first stage kept the notes](../notes-at-the-first-stage.md). A model tester showed that cost on real processes: 45 to 49 of 49 unseen steps ran again, in 9 runs of 9. Any field of the model's own counts as having notes. Letting the first token stand where the rebuilt one's note is empty has not been tried.
