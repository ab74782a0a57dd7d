# After a loss of power just as a member left, a majority formed no quorum

**Found by** a model tester.

**How it showed.** One of four members left, and the rest were killed at once. Two of the three voters returned, and waited for a third.

**Cause.** A member that starts goes by the voters that it stored, which it does twice a second. The one that left did not wait for that.

**Fix.** It waits until the serving members have stored the voters without it, for 5 s at most.

**Test.** `TestALossOfPowerJustAfterAMemberLeftStrandsNobody`.

**Cost.** Leaving takes about half a second longer at most, if all answer. If the power fails before the stop has ended, or within half a second of the leader removing a dead member, a quorum of the earlier voters may still be needed.
