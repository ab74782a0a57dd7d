# Checking the tests that were changed, a third time

A model that wrote none of them read the changes to the referee in 87e3a30a, and those to tests that failed by chance in ce01e273, 970fbd48 and 13e89d40. It ran none of those tests against a broken product. Another model judged [the tests that fixes changed](#tests-that-fixes-changed).

## The referee

| Check | Change | Verdict |
| --- | --- | --- |
| `gateways` scene | A cut from one stage's holders excuses nothing, and need not end in refusals | Stricter for that cut, as docs/detection.md promises a bridge. **But nothing played the 5 s end of the cut-off promise any more.** That is put right below |
| `shape` | A stream that cannot resume may have a comment after 19.5 s of silence | Follows docs/http.md, and a spoiler shows that one at 19 s is caught. That the comment comes is left to `TestAPlainStreamThatWaitsSendsComments` |
| `commands` | At a scene's end, stages have until 39 s after the hang-up to exit, where each had 15 s | Laxer, and follows docs/commands.md. The referee gives that time to every stage, also to one that has no results of a cut stream. One deadline for all is stricter than a fresh one for each |

**The new cut.** A gateway reaches only the first stage's holders, and those do not reach the third's. So nobody can bridge, while the other gateway's routes are whole. The gateway must refuse work and cut its resumable streams within 6 s, as before. With seeds 100 and 103, no stream was held for over 1.9 s. The checker wrote this cut. The second model read it and did not run it: it has the old limit, length and rules, and the cut between stages excuses nothing. So it is as strict.

## Tests that failed by chance

| Test | Change | Verdict |
| --- | --- | --- |
| `awaitJuries`, in `directory/etcd` and `test/e2e` | Also waits for a renewal | Setup only. A holder that has not heard of its jury is promised nothing by it |
| `TestAStageThatStartedAsAGuestLeavesWhenItIsReplaced` | The guest is 1 s old before the move | The same checks. It steps round a small race in the product: a guest that began less than its notice's delay before a move seems to have begun after it, and stays |
| `TestAnUnreadReplyIsNotKeptAsJSON` | A prompt four times as large | As strict for what it names: a kept copy still passes three quarters of the reply |
| `TestWhatARequestKeepsCountsAgainstItsKeyUntilItEnds` | One request, and a pool sized by its charge | As strict. The least charge, which ten requests in a fixed pool only implied, is now stated. The refusal, the other key and the return of the memory are checked as before |
| Python's tests | Hangs are called after 900 s and 180 s, not 120 s and 60 s | Laxer, but neither was a promise, and a hang still fails |
| The SDKs' ports, and tools installed before CI's lanes | | No check changes |

## Tests that fixes changed

These are the changes after c8504a22. The checker wrote none of them, and ran each old test on the new code.

| Test | What its old form now shows | Verdict |
| --- | --- | --- |
| `TestAFaultThatNoAbsentVoterHasMetGetsNoWork`, `TestAnotherMachineSettlesATieInPlaceOfALostOne` | **The stage stops until a machine is added.** It used to shut the wrong one out and serve | **Weaker, and a bug** that buys right answers in the mirror image. `undecided-vote-stops-stage` described it, but no test showed it. Both old scenes are now known failures under that row |
| `TestAPeerThatWasDrainedKeepsNoNewcomerOut` | **After a crash, the sound successor stays out, and requests are refused** | **Weaker, and a bug** of the same kind. The old scene is now a known failure under `tie-loser-stays-out`, whose row now names it |
| `TestAStageKeepsItsWorkThoughItIsInvited`, `TestALoneGatewayWithWorkWaitsForTheDirectory` | Stages start anew after one lease. With 12 seeds, no stream failed, no step ran again, and the longest wait was 6.2 s | **Weaker:** a paused stage keeps its state for one lease, and no longer for the whole outage. That was intended. Both now also demand no repeat, and the old outages are in `TestAStreamOutlastsAPauseAndALateDirectory`. With nine streams, 3 or 9 steps ran again, as many as with the directory up. The guarantees allow that after a pause, and now say so in that row |
| `TestResumesKeepNoStageFromBecomingAGuest` | Passes | Stricter, with 3.5 s for 5 s. It now also demands no repeat |
| `TestAVoterThatRestartsUnderAnotherNameIsBack` | Passes | Another scene. The old one is back as `TestAFoundingVoterThatRestartsUnderAnotherNameIsBack` |
| `TestResumesThatGetNoTokenDoNotProlongAHalt` | Passes | It had lost its long context. It now plays both scenes, and demands no repeat |
| `TestKnownAHaltAndAHungCallStallAResumableStream` | **The resumable stream fails as `stalled`** | **Weaker, and a bug** that came back. The scene is unchanged, and `halt-and-hung-call-stall` describes it |
| Known failures of a wrong pair, a paused stage and batch work in a split | None shows its bug | Plain tests play their scenes. That of the pair has a narrower known failure beside it |
| `TestACrowdOfSlowUploadsDoesNotPassForWorkOnALostRequest` | Its bug does not show: 5.1 and 5.3 s | **Weaker in time:** 30 s for 8 s, as in the test of one upload. It tells a fix from none, but would miss a wait of 20 s. The pulse's parts are random, so 8 s could fail by chance. It now checks the status too |
| The live page's known failure | The stage is still missing | The row describes it, but the new test had only the successor in the first listing. It now has the old order too |
| The Hub's tests | All ten pass | They had lost the partial cache with no notes of absent files. It is back as `test_a_partial_cache_with_no_notes_is_no_version` |

| Mutant or excuse | Finding | Verdict |
| --- | --- | --- |
| "keeping holders that prove their leases" | Its test catches its first patch alone | The second patch is removed, so it is as before |
| "following a holder to its guest's name" | Its test passes with either patch alone. With the first alone, so do the simulator's tests of guests and stranded gateways | **Weaker.** It shows only that one of two rules is needed. No test was found that needs `welcomeRenamed` itself |
| "a tie waits for a lost machine" | Its old test passes with the patch, as that tie now waits in any case. Its new test fails | The same patch is still caught, as "a vote waits for a lost machine" |
| "no witness for a stage that answers with no lease" | Read only | The same patch, with a new test that has a long lease. Its old test is unchanged |
| "hearsay ends with no loss" | Read only | It follows a field's new type |
| The excuse for results that gateways lose | Read only | Stricter: only the death of the last gateway that had them counts |

The other changes only add cases, seeds or checks.

## Seen on the way

With seed 100, the referee's `freed` broke: [state stayed for 11 s](bugs/woken-gateway-keeps-state.md). That check is unchanged.
