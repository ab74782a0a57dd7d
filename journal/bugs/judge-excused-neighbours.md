# The simulator excused redone steps at both ends of any cut

**Found by** a model reviewer, from the code.

**How it showed.** A cut around one stage listed every stage as cut off, however short it was. For the next 5 s, any of them could lose its work and have steps redone with no complaint.

**Fix.** A cut counts only if it lasted a permit or reset connections. One that spares a stage's links to the gateways excuses only a loss for a dead link, and not one for silence, nor a resume that passes the stage over. In a run with one fault and a healthy peer, only its victim is excused. With enough memory, a resume after a hang-up may redo no step either. That found [one more bug](healthy-link-is-stranded.md).

**Test.** `TestADeadLinkBetweenStagesExcusesNoLossForSilence`.

**What is left.** Noise, lag and random verbs still excuse every stage.
