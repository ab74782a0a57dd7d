# A handover freed results that its heir had yet to rebuild

**Found by** the simulator, in seeds 31034562 and 32122014.

**How it showed.** A stage's drain timed out, and so did its heir's. A client that had missed a token resumed, and its step ran again.

**Cause.** A replaced binding was freed at once. So was its copy, if that was dropped before the heir had caught up.

**Fix.** Both leave their results. They are marked as replaced, so a resume that needs none of them ignores them, and they never hide a standby that is further.

**Test.** `TestAResumeRedoesNoStepIfTheHeirHaltsToo`.

**Cost.** A resume that comes while the heir rebuilds now takes the old results, and the rebuild starts again. `TestAResumeThatEndsARebuildRedoesNoStep` allowed two runs of a position, of which the second could be a step. It now allows three, and only the first may be a step.
