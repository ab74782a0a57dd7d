# A machine that a new gateway could not reach had no vote

**Found by** a model tester, with real processes.

**How it showed.** One of three machines stayed listed, but could not be dialed. The gateway restarted, and the older of the other two went wrong. It won the tie, the sound one was shut out, and 10 of 10 answers were wrong.

**Cause.** No vote waited for a stage that was out of reach and had never told this gateway its standing. [An earlier fix](lost-voters-shield-wrong-machine.md) had taken such a stage for one that was never admitted.

**Fix.** Every listed stage has a say, and keeps it for a minute after its lease. One whose age is unknown counts as the oldest.

**Test.** `TestAVoterThatANewGatewayCannotReachHasASay`. `TestStagesThatWereNeverReachedShieldNoWrongMachine` still holds, by [the reference](wrong-pair-outvotes-one.md).

**Cost.** If a fault spares the reference, stages that no gateway can reach keep a disputed stage suspended until they are stopped.

**Option,** not built. Giving such stages a say only while fewer machines are seen than once served fails as soon as another machine joins.
