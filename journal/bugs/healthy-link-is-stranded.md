# A holder gave up its outputs for the dead links of another

**Found by** the simulator, as seed 44968, once its judge no longer excused the neighbours of a stage that was cut off.

**How it showed.** One stage was cut off, and its machine was blamed. Another stage on that machine, whose own links worked, was replaced with 37 outputs undelivered, and those steps ran again.

**Cause.** All links of a blamed machine count as dead. That is a fair reason to move, but it was also taken as proof that the outputs could not be delivered.

**Fix.** Outputs are given up only once the holder or a neighbour reports the link between them.

**Test.** `TestAHealthyStageOnABlamedMachineKeepsItsSteps`. It needs standbys, whose links are the second dead one that gets the machine blamed, and a reader that lags.

**Cost.** On a machine that really is cut off, a stream whose link has not been reported yet waits for that.
