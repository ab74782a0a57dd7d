# The live page missed outages of the directory, and blamed their survivors

**How it showed.** A model tester stopped all members for 60 s, and found no incident. One member's absence was told as two. After a gateway's crash in an outage, the page said "Down" while tokens flowed, and "Lost 5 stages" of processes that never ended.

**Cause.** Only a lapsed lease counted as trouble, and juries prevent that. Members were not judged with no quorum. A returning directory was believed over the gateway's own view, though guests had yet to claim their names.

**Fix.** Serving with no directory for two samples is an incident. With no quorum, the members that do not answer are at fault. The page adds the guests that the gateway uses, and a process that serves on under another name is not lost.

The first try added only stages, and the page then said "no gateway is serving" on a guest gateway's own screen.

**Tests.** `TestLivePageRecordsAnOutageThatEveryLeaseOutlasts`, `TestMembersAreBlamedThroughALostQuorum` and `TestAStageThatBecameAGuestIsNeitherLostNorMissing`.

**Cost.** A new kind of event, to which an earlier release's page gives its general title.

**Still wrong.** A gateway's crash in an outage is dated by the directory's return. Its predecessor shows as unreachable for about 2 s after that return. Another gateway that became a guest may still be listed as lost. A member that restarts within two looks leaves no incident.
