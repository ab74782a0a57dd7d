# A hand-off could lose a standby that had just been swapped

**Found by** the simulator, when a change of timing made `TestADrainingGatewayKeepsAStreamWhoseSecondCopyIsCatchingUp` fail.

**How it showed.** A gateway handed a long stream off in the moment that its reserve became its standby. The resume copied everything again, and a kill then cost 12 s.

**Cause.** The cursor still named the old standby. So did the stream's holder, since the order that ends a copy waited for company.

**Fix.** That order goes at once, and a hand-off waits for a cursor that is newer than the swap.

**Test.** That one. **Cost.** A hand-off may wait for one more token.
