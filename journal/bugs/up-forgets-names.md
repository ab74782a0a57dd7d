# `up` left names without a process

**Found by** model testers (report "operator").

**How it showed.**
- One crash during `baton scale 12` left 32 of 48 stages unstarted for good, and a second `scale 12` exited 0.
- After a move was called off, a crash of the holder was never repaired.
- After a move failed, `up` tried `--replace` again and again, and a `drain` could return while the holder still ran.

**Cause.** The supervisor did not record what it owed a name. It inferred that from the name's newest process, which after a failed move is the dead newcomer, and after an abandoned scale is nobody.

**Fix.** A name is *due* a process once it is added or crashes, until it is drained. The first start, `scale` and restarts all go through one function, which gives a process to a name that is due one and has none. A scale goes on past a failure, and holds no lock while it waits, so a later one can call it off. A drain calls off a move, and waits for the holder.

**Test.** `TestOneCrashDoesNotStopAScale`, `TestAScaleCallsOffOneThatIsStuck`, `TestAFailedMoveLeavesTheHolderInCharge`, `TestACrashDuringAMoveThatIsCalledOffIsRepaired` and `TestADrainCallsOffAMoveAndWaitsForTheHolder`.

**Cost.** A failed move must be given again by hand. A `scale` that adds replicas also fails if an older stage is crashing in a loop.

**What did not work.** The report proposed to restart a crashed holder if no other process has its name. That alone misses a holder that crashes while the newcomer starts, if the move is then called off.
