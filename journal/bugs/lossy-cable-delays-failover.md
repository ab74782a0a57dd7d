# On a lossy cable, a frozen machine costs over 5 s

**Found by** a model tester, who tried the patience after an outage.

**How it showed.** The gateway's cable lost 3% of its packets, the lease was 20 s, and a replica froze. Its streams waited 5.5 s.

**Cause.** Lost packets make permits longer, and pass for an outage. The 3 s of patience began only when the long permit was up, and each further loss could begin them again.

**Fix.** Patience also ends once a holder has been silent for 3 s and a usual permit, leaving out the time in which no other machine was heard.

**Test.** `TestGatewaysLossyCableExcusesNoFrozenMachineForLong`.

**Cost.** A gateway beside a replica, on a cable that flaps for up to 800 ms at a time, takes work from a stage in 7 of 100 simulated runs, where it was 6.

**What did not work.** Adding up the time between outages from the permit's end left 5.4 s. Counting as an outage only the time in which probes were unanswered made it 9 of 100, since the gateway's own machine answers.
