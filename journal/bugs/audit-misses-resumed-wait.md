# The audit lost a wait at a resume

**Found by** a model tester.

**How it showed.** A gateway and a stage died together. The resumed stream waited 9.8 s, and the audit reported 8 ms.

**Cause.** A wait ended with its gateway's record.

**Fix.** A resume is held to the 5 s if a covered fault hit the earlier route in its last 5 s, and the client came back within 5 s. The same record now gives 9.7 s. The time until the resume is the client's, and does not count.

**Test.** `TestAWaitIsFollowedIntoItsResume`.

**What is left.** The parts before and after the resume have 5 s each. A prompt with no token yet is not followed. This is the known issue `audit-splits-resumed-wait`, shown by `TestKnownTheAuditLosesPartsOfAWaitAtAResume`.
