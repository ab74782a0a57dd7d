# Checking the tests that were changed, a fifth time

A model that wrote none of them read each hunk between d3364846 and 07e5895b that changes an existing test, checker, mutant or workload. It also compared the two lists of tests' names.

## Weaker

| Test | Change | Verdict |
| --- | --- | --- |
| `TestTheHeirOfAResumeRedoesNoStep`, `TestAnHeirTakesNoResultsOfAnotherHistory` | be0a3503 wrote the tests of jurors' heirs over their file | **Lost unnoticed.** Both pass unchanged, and are back, in `inheritance_test.go` |
| The proxy's `resumesAfter` | Any stream may wait 450 ms, not 210 | **Too wide.** All six old cases pass at 210, and have that again. Five new cases delay tokens themselves, and get 250 or 410. The deleted limit on moves at once is checked in `lag_pools_test.go`, which fails without the rule |
| `TestResumesKeepNoStageFromBecomingAGuest` | The pause waits until the stage holds no result | The old test now repeats 9 steps. But it had passed by luck: at d3364846, three of eight seeds repeat 2 to 4, as the guarantees allow. **The old timing is back** beside the new, and may repeat only the results that the stage held |
| The mutant `resume point after drafts` | It removes two safeguards | **A gap.** With only the one in `repair.go` removed, every scripted test with `Draft` in its name passes. It is either redundant or untested |
| Three mutants of policy: a guest outlasts its old record, stages join a guest together, comparison of an adopted standby | Removed | The last has a reason. The two rules for guests remain in the code, and **no mutant shows that a test guards them** |
| Three mutants of safety: lease proof, cursor, an inexact model's checksum | A script catches each | Fair: it must fail with the named symptom. Nothing now shows that random seeds reach them |
| The audit of guests' old epochs | It passes over positions that the reader already had, or that the guest has computed again | Fair, and the known test became plain checks. It trusts that what was sent came from the refill. Its mutants, and those of jurors' heirs, count as policy, so CI does not run them |
| The simulator's `servedWrongly` | A stream may also fail for a flaw behind its cached prefix | A new excuse, which the guarantees allow. It covers any request that could have lent the prefix, not only the one that did |
| `TestStreamsGoFarOnlyOnceTheNearStagesAreBusy` | 300 streams, not 200, with replicas grouped by zone | Fair: real gateways group them. 200 pass today by one stream (195, 4, 1), so 300 stay |
| The known case of a queued request | Its gateway freezes, and does not die | It followed a fix for deaths, which 07e5895b took out with its test, since it billed twice. The known issue names both again. Only `HIT=KILL` plays the death |
| The live page's clicks | A script clicks | It no longer shows that nothing covers the control |

## As strict, or stricter

- `TestAResumeTakesTheBindingThatGotFurthest` sends its orders on the right session. `TestWaitingForAReservedNameOnlyReads` only gained a helper. `TestManyGatewaysDoNotPassAClientRound` has not changed.
- `TestNewStandbysDoNotHoldUpRepairs` has 18 seeds and the same limits. Its old six pass too, at 1,478 ms of 1,500.
- The cells' mutants follow code that has moved, or have sharper tests. `rest before a transcript` is a mutant of safety again.
- `nearly-full.json` has its first load again, 72 and 38 a second, and now loses packets.
- The referee leaves `n: 17` out only beside a release that has no choices. A probe that both refuse replaced `n: 2`.
- The audit counts an accepted draft as a step. A run with no drafts is judged as before.
- A silent machine must again be given up in 165 ms. Tests that hung up in a step now cut with no rest, which is harder.
- In `TestNodesRestartWithNoDirectory`, only a process that has not restarted may keep its epoch.

## Can a rider's crash get an innocent request blamed?

**It is booked wrongly, and innocent requests can fail.** The owner is told only of the call, so it counts the crash as one in computing, for every request in that call. The count of failed transfers, which ends copying at four, misses it. A rider can also outlast its call, though `riders.go` says otherwise.

A script gave 7 or 13 prompts of 5,000 tokens to six replicas of one stage, with overlapping engines and standbys. It killed one prompt's holder, and from then on every export of that prompt's position 10 ended its engine. Exports took 0.5 to 2 ms a position.

| 48 runs | With riders | Without |
| --- | --- | --- |
| Five processes ended | 21 | 2 |
| Some request failed | 13 | 0 |
| Another request than that one failed | 7 | 0 |
| A request was barred, or failed as the model's fault | 0 | 0 |

All failed for making no progress in 30 s. Why they stalled was not traced. It takes an export that fails though the same position was exported before, as with an engine whose imported states export badly. This is not fixed.
