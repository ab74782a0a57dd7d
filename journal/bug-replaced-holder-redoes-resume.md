# A resume trusted a holder that had been replaced

**Found by** the simulator, as seed 50086049, and a model tester, whose resumes ran over 200 steps again.

**How it showed.** A gateway was cut off from a stage, and gave its work to an heir. The client missed the tokens that followed, and resumed at another gateway. Its cursor led to the first holder, which had heard of nothing, and ran the heir's steps again. The tokens of an exact model were right.

**Cause.** A stage was sought only if the cursor's holder lacked a running binding. But once a permit has run out, an owner takes the work back with no word to the holder.

**Fix.** A holder declines a resume's first try if the binding's permit has run out, and the search takes the binding that has got furthest. The holder remembers the lapse for a second resume.

**Tests.** `TestAResumeLooksPastAHolderThatWasGivenUp`, `TestAResumeThatSeeksOneStageKeepsAllItsStandbys` and `TestForkedCompletions`.

**Cost.** A resume that comes more than a permit after its gateway fell silent now searches, which is why this was first left open. That is two more round trips and a read of the directory, or two permits if a peer or the directory is silent. Its fields are sent twice.

**What failed at first.** When one stage was sought, the others had changed hands twice, no longer passed for the cursor's own, and had their standbys copied anew. A binding now remembers the generation that it was taken from.

**What was not tried.** A closed connection is no proof that the owner replaced nothing, since a cut may reset it.
