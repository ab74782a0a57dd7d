# Stages that all lose the directory run their last steps again

**Found by** a model tester, with a record of every call of the engines.

**How it showed.** All holders of one stage lost only the directory for 9 s. Ten steps ran again on their heirs. The simulator shows the same for 4 s.

**Cause.** With no peer to hand over to, a stage started steps up to the last moment of its lease. Their outputs had no lease proof, so nobody accepted them, and they went with the name.

**Fix.** A stage starts no call that its lease is unlikely to outlast: a usual call, the step delay and one heartbeat, and an eighth of the lease at most.

**Test.** `TestStagesThatAllLoseTheDirectoryRedoNoStep`.

**Cost.** When the directory is away, streams pause that much sooner: about 0.1 s.

**What is left.** A call that takes longer than that can still outlast the lease. Its stage then counts as cut off, and the step runs again.
