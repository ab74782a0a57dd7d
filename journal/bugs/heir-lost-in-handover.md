# An heir that is lost during a handover costs a rebuild

Fixed. **Found by** a rerun of a model tester's script for [another bug](queued-stream-leaves-no-standby.md), with calls of 1.5 s.

**How it shows.** In 2 of 7 runs, three streams were rebuilt from position 0 on the holder that had just run them. They waited 12 to 28 s, and one failed as `stalled`. In the run whose records were kept, the kill came about when that holder's call began to count as stuck. The simulator shows the same wait with the cause below.

**Cause.** A binding that has been asked to hand back never runs again, and no new copy of it can begin. If its heir is lost before it has taken over, the next is a rebuild, though the state is whole. The window lasts until the holder's call has ended.

**Fix.** A holder that stays keeps that state as the standby of the rebuild. One that drains does so only if its heir lacks most of the history, so other drains take no longer. The stream now goes back to it, unless it is on trial or that holder is still stuck.

**Test.** `TestAStreamGoesBackToItsSlowHolderIfItsHeirIsLostDuringTheHandover`, and the same for a draining holder.

**Cost.** The stream runs on at the slow holder until a peer has a copy.

**A holder that is stuck in an export** keeps its state too, since [every handover swaps roles](../one-list-of-copies.md): `TestAnHeirThatIsLostDuringADrainCostsNoRebuild`.

**What failed.** Staying on only for an heir that is no copy missed a reserve that had just begun, and then took the lost heir's place.

**A wider shape,** which a model tester found on real processes: the peer has just restarted, and one export of the new copy takes 1.6 s. The stream leaves for a rebuild, and waits 11.5 s with no process lost. It now goes back when the export returns: `TestAStreamGoesBackToAHolderWhoseLongExportHasEnded`.
