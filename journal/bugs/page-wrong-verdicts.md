# The live page's top line and boxes said what was not so

**Found by** model testers (reports "page" and "operator").

| How it showed | Cause | Fix |
| --- | --- | --- |
| A second `up` with another model was Degraded for a week | The gateway's file and the directory's leases still had the first run's stages | `up` clears the files' processes, and waits for those leases, before it starts gateways |
| A stage that systemd restarted in 1 s stayed missing | Its old name was still held, so it took another | The same stage, arriving on that host after the failure, stands in for it |
| With an older history folder restored, a drained stage was missing | Whoever was in the file and not in the directory was taken for crashed | The page says that it may have drained, unless some gateway saw it go |
| Healthy for 2 s after the only gateway's crash | The search for stopped pulses waited 2 s | It runs at once, and pulses beat four times a second so that one has stopped by then |
| A frozen gateway had "just cut streams" | Any lost lease counted its streams as cut | The gateway is asked. If it answers or is silent, they are held up |
| A new prompt showed the last one's outcome, a lookup never gave up, and a lone gateway pointed to others | The script | It clears the outcome, waits 8 s, and checks for others |

**Test.** `TestASecondUpMissesNothingOfTheFirst`, `TestLivePageMissesNoStageThatIsBackUnderAnotherName`, `TestWhatWentWhileNoGatewayRanMayHaveDrained`, `TestLivePageDoesNotSayThatAFrozenGatewayCutStreams` and `TestLivePageShowsNoOutcomeOfAnEarlierPrompt`. The 2 s of Healthy was checked on a real cluster only.

**Cost.** A second `up` may start one lease later.

**What did not work.** The report proposed that `up` excuse its names when it stops. That misses an `up` that is killed, and the leases that the next gateway sees end. For the restored folder no certain answer was found: the directory keeps nothing of a name that has ended, and an old file looks just like that of a gateway that died with the stage. So that cluster stays Degraded until the name is dismissed.

**A later model tester** found the second row's fault for gateways, and for a machine that reboots and takes a lower name than it had. A newcomer on the same host now stands in whenever it comes, and a gateway does if it has the lost one's address (`TestAProcessThatIsBackUnderAnotherNameIsNotMissing`).
