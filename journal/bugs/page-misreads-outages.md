# The live page missed outages of the directory, and blamed their survivors

**How it showed.** A model tester stopped all members for 60 s, and found no incident. One member's absence was told as two. After a gateway's crash in an outage, the page said "Down" while tokens flowed, and "Lost 5 stages" of processes that never ended.

**Cause.** Only a lapsed lease counted as trouble, and juries prevent that. Members were not judged with no quorum. A returning directory was believed over the gateway's own view, though guests had yet to claim their names.

**Fix.** Serving with no directory for two samples is an incident. With no quorum, the members that do not answer are at fault. The page adds the guests that the gateway uses, and a process that serves on under another name is not lost.

The first try added only stages, and the page then said "no gateway is serving" on a guest gateway's own screen.

**Tests.** `TestLivePageRecordsAnOutageThatEveryLeaseOutlasts`, `TestMembersAreBlamedThroughALostQuorum` and `TestAStageThatBecameAGuestIsNeitherLostNorMissing`.

**Cost.** A new kind of event, to which an earlier release's page gives its general title.

## What that left

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A gateway's crash in an outage was dated by the directory's return | Only the directory told of it | In an outage, each gateway calls the next by name once a second, and a loss is dated by the first call that failed. All calling all would be 7,000 calls a second at 84 gateways | `TestAGatewaysCrashInAnOutageIsDatedByItsSilence` |
| The same for a lone gateway | Its successor passed over a stopped pulse whose lease was still listed | It looks again until that has ended | `TestAPulseDatesACrashThatTheDirectoryTellsOfLate` |
| A gateway that never died was shown as unreachable, and then listed as lost | It had become a new instance, which refused questions for the old one. And any end of a lease was a loss | The page asks for the process, by its juror's id. One that answers with a lease is not lost. It may then answer under two names, and counts once | `TestAJurorIsReachedAsANewInstanceAndItsSuccessorIsNot`, `TestAGatewayThatServesOnWithoutItsNameIsNotLost` and `TestAGatewayThatAnswersUnderTwoNamesCountsOnce` |
| A member that `up` restarted left no incident | It was back within two looks. Looking more often would still miss some | A member's status says when its process began | `TestAMembersRestartIsOneIncidentHoweverQuick` and `TestAMemberSaysWhenItStarted` |
| The top line advised `baton member reset` while members started | It quoted a member's whole reason | The advice stays on the member's card. Having the member hold it back for 5 s was built first, but tests that wait for it would then have outwaited the lease that they check | `TestTheTopLineAdvisesNoResetOfAMemberThatStartsFirst` |

On real processes, with one, two and three gateways, the crash was then dated within 0.3 s. An outage in which no request came now says so.

A crashed gateway shows as unreachable until its lease ends, about 2 s after the directory's return. That is what `baton status` lists too.
