# An heir that is lost during a handover costs a rebuild

Open. **Found by** a rerun of a model tester's script for [another bug](bug-queued-stream-leaves-no-standby.md), with calls of 1.5 s.

**How it shows.** In 2 of 7 runs, three streams were rebuilt from position 0 on the holder that had just run them. They waited 12 to 28 s, and one failed as `stalled`. In the run whose records were kept, the kill came about when that holder's call began to count as stuck. The simulator shows the same wait with the cause below.

**Cause.** A binding that has been asked to hand back never runs again, and no new copy of it can begin. If its heir is lost before it has taken over, the next is a rebuild, though the state is whole. The window lasts until the holder's call has ended.

**Test.** `TestKnownAnHeirThatIsLostDuringAHandoverCostsARebuild`, which is expected to fail.

**What to try.** Nothing has been tried. Once its readers are sealed, the old binding could be adopted as a standby, as it is after a handover, and that standby activated.
