# A resume trusted a holder that had been replaced

**Found by** the simulator, as seed 50086049, and a model tester, whose resumes ran over 200 steps again.

**How it showed.** A gateway was cut off from a stage, and gave its work to an heir. The client missed the tokens that followed, and resumed at another gateway. Its cursor led to the first holder, which had heard of nothing, and ran the heir's steps again. The tokens of an exact model were right.

**Cause.** A stage was sought only if the cursor's holder lacked a running binding. But once a permit has run out, an owner takes the work back with no word to the holder.

**Fix.** [A resume asks all holders](two-resumes-miss-each-other.md), and takes the binding that has got furthest. At first a holder declined if its permit had run out, but that [stalled a large cluster](resumes-flood-their-gateway.md).

**Tests.** `TestAResumeLooksPastAHolderThatWasGivenUp`, `TestAResumeThatSeeksOneStageKeepsAllItsStandbys` and `TestForkedCompletions`.

**Cost.** That of the search. A resume that finds an heir is launched twice, and so sends its fields twice.

**What failed at first.** When one stage was sought, the others had changed hands twice, no longer passed for the cursor's own, and had their standbys copied anew. A binding now remembers the generation that it was taken from.

**What was not tried.** A closed connection is no proof that the owner replaced nothing, since a cut may reset it.
