# A lost gateway's resumes stalled the gateway that took them

**Found by** a model developer, who measured what the two fixes below cost at the brief's size. A model tester found it too, also with a plain drain. It was never in a release.

**How it showed.** `bench/workloads/many-resumes.json` kills one of two gateways under 6,000 streams on 160 stages. In three runs, 3,889 to 4,529 requests failed, and streams waited up to 41 s. a027db7 lost none, and waited 1.3 to 1.9 s.

**Cause.** Two fixes made nearly every resume ask every holder: [one](replaced-holder-redoes-resume.md) once its permit had run out, and [the other](two-resumes-miss-each-other.md) always. That is 480,000 questions from a gateway whose load has just doubled. Every test and case of them had a few holders, and all passed.

**Fix.** A holder no longer declines for its permit, since the search finds an heir anyway. A resume that has lost nothing asks only while its gateway has a budget for that, and otherwise goes by its cursor. A search no longer goes through all holders for each answer.

That was not enough: of three runs, one collapsed again and one waited 14 s. A profile showed a second loop, which is older. A gateway that is late finds most holders late, and went through all their generations in each tick, which kept it late. It moves no work while so many are late, so it now leaves them to the usual round. In five runs on one host the worst wait was then 1.9 to 2.6 s. `TestAGatewayThatFindsAllHoldersLateKeepsToItsRound` counts those visits.

**Test.** `TestALostGatewaysResumesShareTheirMessages`. `TestAResumeThatSeeksOneStageKeepsAllItsStandbys` now gets its search from a real failover, and for a while had a stream too long to be moved for balance, since such a move copied anew. Two attempts to mend that failed the same test, and [a third](balance-drops-resumes-standby.md) did not.

**Cost.** The two bugs were back for most resumes of a crowd, until [their questions shared messages](crowd-of-resumes-redoes-steps.md).

**A wrong guess.** I blamed only the second fix, but the commit before it collapsed too.
