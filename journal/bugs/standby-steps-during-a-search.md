# A standby stepped while a resume looked for its state

**Found by** the simulator (`TestSeededHiccupsRedoNoStep`, seed 266), before any release had it.

**How it showed.** A resume's holders lacked its state. Their standbys took over and ran a step, and the search then ended by launching the resume again, which ran it a second time.

**Cause.** A stage got a standby before its holder had said whether it had the state.

**Fix.** It gets none until its holder has found the state, or has been heard from a second after the launch.

**Test.** That seed.

**Cost.** None measured.
