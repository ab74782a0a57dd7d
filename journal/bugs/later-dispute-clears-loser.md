# A later dispute let an earlier loser back in

**Found by** a script in the simulator, and listed as a known issue.

**How it showed.** A machine lost on one input, and then another lost on a second. The first was restarted, got the second input right, and was admitted.

**Cause.** The findings kept only the latest failed exam.

**Fix.** They keep the latest 32 disputes. A newcomer must give the winning answer in each. A running process that missed one takes it in place of a fresh input.

**Tests.** `TestLaterDisputesLetNoEarlierLoserRestart` and `TestAMachineThatMissedADisputeTakesItsExam`.

**Cost.** A newcomer computes one probe for each dispute. Those no longer count against its ration, since it has no other work. Each dispute has its own message, since a specimen can be large. A new gateway's first checks repeat the disputes.

**Options,** rejected by reasoning. Retaking only the disputes that the newcomer's host has lost misses a faulty library on a new host. A list with no bound would slow each start for ever. A loser's restarts add no entry, so it takes 32 further disputes to forget one.
