# A search kept only its best answer

**Found by** a model tester, as a lead, and shown by random scripts in the simulator.

**How it showed.** A stage had moved, and the client had missed tokens from both holders. The heir died just after the resume had chosen it. A third holder then ran 30 steps again, whose results the first one had.

**Cause.** Each stage is sought once, and the other answers were forgotten.

**Fix.** The resume remembers the second best holder, and rebuilds there while the client lacks its results. That rebuild takes them over.

**Test.** `TestAResumeTurnsToTheSecondBestResults`.

**Cost.** Such a rebuild ignores the balance of load.

**What is left.** `lost-heir-hides-drained-results`. A draining holder is no heir, and one whose drain has timed out would hand the work straight back. It would take a second search, and a third launch.
