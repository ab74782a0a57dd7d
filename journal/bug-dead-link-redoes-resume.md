# A resume over a dead link runs steps again

**Open.** It is the known issue `dead-link-redoes-resume`.

**Found by** the simulator, as seed 5026236. Two resets at a stage left its link to the next dead for about a second, just as a stream was resumed.

**How it shows.** The next stage is healthy, and has outputs that the client missed. It is given up, and its heir computes them again. The tokens are right.

**Cause.** A binding that was taken over releases an output only once the same input has come again. Over a dead link none comes, so `takeYield` gives the binding up.

**Test.** `TestKnownAResumeOverADeadLinkRedoesSteps`.

**Why it is open.** No fix was built. Releasing those outputs unchecked could join two forks. A fix would have the gateway carry the source's checksums round the dead link.
