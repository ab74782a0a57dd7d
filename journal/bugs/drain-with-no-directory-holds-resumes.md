# With no directory, a stage with no lease held up resumes on the other machine

**Found by** a model tester, with two machines. One gateway had lost power, and the replica beside it drained. In an outage of the directory, resumes on the other machine waited for up to 11.6 s, and requests with a ticket got 503.

**Cause.** There were two.

- A draining stage became a guest only while it ran streams. This one stayed for the lost gateway's results, so it had no lease and could answer no search.
- A gateway that renews its own lease, and hears no report from another machine, waits 30 s in case it is cut off itself. It did so even though the stage acknowledged its frames. In the simulator, a pause of 2.2 s on the other machine therefore failed its streams: the stage waited for the gateway to take its work, and the gateway for a witness.

**Fix.** A process may become a guest until it leaves. And time in which a stage answers with no lease counts against it, whether or not there is a witness.

**Tests.** `TestADrainingStageWithNoJuryAnswersResumes` and `TestTheOnlyOtherMachineLosesItsWorkIfItWakesWithNoLease`. `TestADrainingNodeBecomesAGuestUntilItLeaves` replaces a test that pinned the old rule.

The tester's run now has no 503, and no wait for the directory. Two streams still waited about 6 s, since their clients twice tried a paused gateway.

**A wrong guess.** The first test resumed a stream of the draining stage, and passed with no fix. That resume's binding was work, and so made the stage a guest. Only resumes elsewhere waited.

**Still open,** as `lone-machine-waits-for-the-other`. If the other machine stays wholly silent, the gateway sees just what it would if its own cable were out. Going on would then run healthy stages' steps again, so it waits, and those streams fail.

Two rules were argued, and not built. An outage that began before the silence says nothing of whose fault that is. A connection that is accepted would tell a freeze from a cut, but a service mesh accepts it on the gateway's own machine.
