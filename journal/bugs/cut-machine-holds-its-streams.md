# A gateway that was cut off with its stages kept its streams

**Found by** a model tester.

**How it showed.** A machine with a gateway and a replica was cut off from all but its clients. Its resumable stream failed as `stalled` after 29 s, beside two healthy machines.

**Cause.** Only stages with work were watched. Those were all local, and answered.

**Fix.** An overdue renewal starts a roll call of machines. A gateway with no lease that misses half of them counts as cut off.

**Test.** `TestAGatewayThatIsCutOffWithItsStagesStopsAndSendsItsClientsAway`.

**Cost.** Polls while renewals are late, of ten a second at most after the first 128.

**Wrong guess.** A renewal is due after a fifth of the lease, so a quarter seemed overdue. That called the roll in simulated runs with no fault.
