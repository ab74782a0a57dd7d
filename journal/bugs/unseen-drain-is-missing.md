# A stage that drained while no gateway ran was called missing

**Cause.** Only the stage's record said that it was draining, and that went with it.

**Fix.** The directory keeps the epoch of each name's last drain, in one small key. A gateway reads those when it starts. The page no longer has to say "or drained while no gateway was watching".

**Test.** `TestLivePageTellsADrainFromACrashThatNoGatewaySaw`.
