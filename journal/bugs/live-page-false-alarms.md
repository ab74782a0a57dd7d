# The live page blamed healthy processes

**How it showed.** Killing two holders of one stage added a red failover from a third, with the reason "a peer rebuilt it sooner". A gateway that woke from a pause called itself missing for one poll, and a clean drain could alarm for one poll too.

**Cause.** Every reason for a move but two counted as a failure. The page also mixed views of different ages: a condition that was up to a second old, and a report from before a drain with the stage's exit after it.

**Fix.** Moves that are no fault of the holder count as rebalancing. That still goes by the reason's words, so a new blameless reason must be added to `kindOfMove`. A gateway reads the state again a second after it wakes, and a stage that is known to have drained is never shown as exited. The drain's alarm did not show in 14 scale-downs before the fix, so its cause comes from reading the code.

**Test.** `TestASecondRebuildBlamesNoHealthyStage` and `TestLivePageDoesNotBlameAStageForTheGatewaysFreeze`.
