# A search left the old stream running beside its resume

**Found by** random scripts in the simulator, in which a client stops hearing its stream, some faults follow, and it resumes.

**How it showed.** A stage moved twice, back to its first holder, and the gateway had not noticed the client's loss. Both streams then ran the same 33 steps.

**Cause.** A holder cut only the binding with the best results. That was an ended one from before the moves. The stream's live binding beside it, still rebuilding, went on.

**Fix.** A holder that answers a search cuts every binding of the completion's other streams.

**Test.** `TestASearchCutsAStreamThatHasComeBack`.

**Cost.** None that was measured.

**A wrong guess.** Cutting only current bindings missed a rebuild that was about to take over from a dead holder.
