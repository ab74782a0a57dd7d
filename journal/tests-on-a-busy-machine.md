# Tests on a busy machine

`make test-real` failed once in CI, and the log did not name the test. So its packages were looped with the race detector and `-shuffle`, on four or eight cores of a busy host. There were three kinds of run:

- **Plain:** up to eight packages at once.
- **Starved:** twelve packages on four cores. The root's tests took up to four times as long as in CI.
- **Stalled:** SIGSTOP for 50 to 200 ms, about every 0.7 s. For `directory/etcd`, its `member` and `test/e2e`, all processes stopped for up to 150 ms, about every 2 s.

The table counts whole runs of a package, before and after the fixes.

| Package | Runs | Failed | Which |
| --- | --: | --: | --- |
| The root | 14 | 9 | 3 of 3 starved, 6 of 8 stalled |
| `test/e2e` | 4 | 2 | The page's test of an outage |
| `internal/stage/readiness` | 14 | 3 | All before its fix |
| `client` | 14 | 2 | Starved |
| `openai` | 14 | 1 | Starved |
| `proxy` | 14 | 0 | |
| `directory/etcd`, and its `member` | 7 each | 0 | |
| All others | 991 together | 0 | |

## Causes

| Test | Cause | Change | Failed before | After |
| --- | --- | --- | --: | --: |
| Those of relays | A front waits 50 ms for bids, and its first bid includes a handshake | These tests wait for every bid | 4 of 60 | 0 of 60 |
| `TestChurnLeavesNothingBehind` | A bug: each gap of 160 ms between ticks began an abandoned session's 10 s anew | A session adds up the time that its process was awake | 5 of 5 | 0 of 9 |
| `TestLivePageOutlastsTheDirectory` | An idle gateway whose lease lapses now becomes a guest, so it is never down | A stream keeps it waiting. A guest's page also said wrongly that no gateway was serving | 13 of 13 | 0 of 24 |
| That of a guest's readiness | Its node lacked a new field | It has it | 3 of 3 | 0 of 200 |
| `TestQuorumLossOnlyPausesStreams` | The members were killed, it seems, before a first claim had its jury | Six tests wait for the juries | 2 of 3 | 0 of 8 |
| `TestCutAtEveryByte` | Probably that hundreds of its clients went on asking for pulses | Each ends with its subtest | 2 of 3 | Not starved again |

The relays are the likeliest cause of CI's failure: they had just got more tests, and failed in every starved run. That is a guess. Their sleep for the news of a prefix looked guilty at first, and is still there.

The root, `openai` and `proxy` now have the cores to themselves. They had run beside the compiler and the jury's model.

The page's test took three tries. Waiting for the verdict "Down" took 30 s, by when the stream had failed. Then a resumable stream was sometimes sent away.

## What is left

- Only the simulator now holds bids to 50 ms. A starved gateway does miss that time, and then computes a cached prefix again.
- No test of real processes loses the directory before the juries are seated. A gateway then goes on as a guest.
- `TestRelayedGenerationEndsWithItsStream` failed in 1 of 8 stalled runs. The likely cause is fixed: each pause began a front's silence anew, and the relay now adds up the time that it has run. `TestAGatewayThatOftenStallsEndsOnlyALostFrontsGeneration` shows that. The stalled runs were not repeated.
- Five tests failed once each when starved. Their causes were read, and none was reproduced.
  - `TestAnEngineMayRearrangeItsBatch` and `TestAWrongMachineIsFoundWithNoMadeUpInput` were refused for load, as a starved fleet should. They now ask again, and check every answer as before.
  - `TestADrainBesideAnOlderReleaseFinishesItsStreams` found no stage yet. `StartGateway` waits only `FirstAnswerTime` for stages, so the test now waits for `Ready`.
  - `TestAResumeDoesNotWaitForAGatewayThatFreezesUnderIt` gave up on a live gateway, and is unchanged. The suspect is `listenToPulse`, whose 700 ms run on while the listener itself has no core.
  - `TestHundredsOfStagesJoinAtOnceUnderLoad` stalled for 30 s, and is unchanged. No cause was found.
- After about 20 s, the reason for a frozen member can change from "no answer" to gRPC's text.
