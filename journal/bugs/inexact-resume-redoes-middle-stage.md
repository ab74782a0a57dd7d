# An inexact model's resume ran a healthy middle stage's steps again

**Found by** a model tester, on real processes.

**How it showed.** A client with `logprobs` missed 40 tokens, and lost its gateway, first stage and last stage together. The resume got other tokens, and the middle stage computed 41 positions again.

**Cause.** The first tokens can stand only with their notes, and [only the first stage kept those](../notes-at-the-first-stage.md). The simulator showed the same where the survivor is the last stage's heir.

**Fix.** The gateway sends them to every stage. The last keeps only those of tokens that it did not give itself. Stages may have followed different histories, so a resume tells their notes apart by the checksum.

**Test.** `TestAnyOneStageOfAnInexactModelHasTheNotesForAResume`.

**Cost.** Only requests with notes to an inexact model pay: a message for each token and middle stage, and the notes' memory there, which admission counts. The time was not measured.

**Not built.** Passing notes down the pipeline with the activations. That saves the gateway's messages, but a rebuild would then wait for every note.
