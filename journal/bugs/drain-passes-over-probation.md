# A drain just after a peer's restart dropped the standby

**Found by** a model tester of the fixes.

**How it showed.** One of three machines restarted, and the one with a long stream's standby was drained at once. It left after a second, and the next kill cost 6 to 9 s.

**Cause.** A machine that returns gets no copy for 3 s. The drain waited only a second, for a successor.

**Fix.** One rule, `mayGetPeer`, says how long a drain waits for a place: also while a peer that stays is slow, late or on probation, for up to 7.5 s.

**Test.** `TestADrainWaitsForAPeerOnProbation`.

**Cost.** A drain with long streams takes 7.5 s if its only other peer stays slow.
