# An heir that is lost during a handover costs a rebuild

Fixed for slow holders, and open for draining ones. **Found by** a rerun of a model tester's script for [another bug](bug-queued-stream-leaves-no-standby.md), with calls of 1.5 s.

**How it shows.** In 2 of 7 runs, three streams were rebuilt from position 0 on the holder that had just run them. They waited 12 to 28 s, and one failed as `stalled`. In the run whose records were kept, the kill came about when that holder's call began to count as stuck. The simulator shows the same wait with the cause below.

**Cause.** A binding that has been asked to hand back never runs again, and no new copy of it can begin. If its heir is lost before it has taken over, the next is a rebuild, though the state is whole. The window lasts until the holder's call has ended.

**Fix.** A holder that stays keeps that state as the standby of the rebuild. The stream now goes back to it, unless it is on trial or that holder is still stuck.

**Test.** `TestAStreamGoesBackToItsSlowHolderIfItsHeirIsLostDuringTheHandover`.

**Cost.** The stream runs on at the slow holder until a peer has a copy.

**Still open,** as `heir-lost-in-handover`: `TestKnownAnHeirThatIsLostDuringADrainCostsARebuild`. A draining holder keeps no standby. Having it do so would prolong drains, and was not tried.
