# A gateway's pause or cut of over 7 s makes every plain stream run a step twice

**Found by** a model tester, with a record of every call of the engines.

**How it showed.** A gateway was paused or cut off for 9 s. Its streams waited and went on, with the right tokens. But the step in flight of each ran again on a healthy stage: 36 of 36.

**Cause.** After 7 s of silence a stage dropped the gateway's bindings with their undelivered outputs, and closed its session. The gateway keeps a generation for 29 s. The checker excused any step after a gateway's pause of 5 s, and the simulator's clients left a paused gateway after 3 s.

**Fix.** At 7 s the stage frees only the state, as it does for memory. The bindings count as no load, and they and the session stay for 30 s more. A gateway that has kept its name finds them handed back, and one that has lost it takes them over. The checker has lost the excuse, and reports a result that a healthy stage freed while the gateway was paused.

A sweep then showed a second pause between a new launch and its orders. The next launch named a generation that no stage knew, and computed everything again. A launch now takes over any binding of its own stream, which the tag and the time of its acceptance identify. The first fix went by the tag alone, and so had to leave out streams that can resume: it would have taken their resumes' state.

**Tests.** `TestAGatewayThatPausesAgainAsItGoesOnRedoesNoStep`, `TestAGatewaysLongAbsenceRedoesNoStep`, `TestSeededAbsencesRedoNoStep`, `TestADeadGatewaysResultsAreNoLoad`, `TestAHolderMayNotFreeAResultWhileItsOwnerIsPaused` and `TestAnOwnerNeedNotGoBackToAHolderThatHandedOver`.

**Cost.** A dead gateway's streams leave 8 to 12 bytes for each position, their fields and their notes at each stage for 30 s more, unless a resume takes them. A prompt also leaves the outputs that it has not delivered.

**What would not have done.** Remnants, which have no owner. A gateway that is cut off from the stages and not from the directory keeps its name, and would take the end of the session for the loss of the stage.

**A healed cut.** If the gateway kept its name, and one replica answered first when the cut healed, the others counted as cut off and their steps ran again. The patience after an outage, from [the flapping cable](flapping-cable-redoes-steps.md), ended that too: 8 of 2,000 simulated absences redo a step without it, and none with it. `TestSeededHealedCutsRedoNoStep` shows it.
