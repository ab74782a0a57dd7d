# Checking the tests that were changed, a third time

A model that wrote none of them read the changes to the referee in 87e3a30a, and those to tests that failed by chance in ce01e273, 970fbd48 and 13e89d40. It ran none of those tests against a broken product. The tests that came with fixes after c8504a22 are not judged here.

## The referee

| Check | Change | Verdict |
| --- | --- | --- |
| `gateways` scene | A cut from one stage's holders excuses nothing, and need not end in refusals | Stricter for that cut, as docs/detection.md promises a bridge. **But nothing played the 5 s end of the cut-off promise any more.** That is put right below |
| `shape` | A stream that cannot resume may have a comment after 19.5 s of silence | Follows docs/http.md, and a spoiler shows that one at 19 s is caught. That the comment comes is left to `TestAPlainStreamThatWaitsSendsComments` |
| `commands` | At a scene's end, stages have until 39 s after the hang-up to exit, where each had 15 s | Laxer, and follows docs/commands.md. The referee gives that time to every stage, also to one that has no results of a cut stream. One deadline for all is stricter than a fresh one for each |

**The new cut.** A gateway reaches only the first stage's holders, and those do not reach the third's. So nobody can bridge, while the other gateway's routes are whole. The gateway must refuse work and cut its resumable streams within 6 s, as before. With seeds 100 and 103, no stream was held for over 1.9 s. The checker wrote this cut, so nobody else has judged it.

## Tests that failed by chance

| Test | Change | Verdict |
| --- | --- | --- |
| `awaitJuries`, in `directory/etcd` and `test/e2e` | Also waits for a renewal | Setup only. A holder that has not heard of its jury is promised nothing by it |
| `TestAStageThatStartedAsAGuestLeavesWhenItIsReplaced` | The guest is 1 s old before the move | The same checks. It steps round a small race in the product: a guest that began less than its notice's delay before a move seems to have begun after it, and stays |
| `TestAnUnreadReplyIsNotKeptAsJSON` | A prompt four times as large | As strict for what it names: a kept copy still passes three quarters of the reply |
| `TestWhatARequestKeepsCountsAgainstItsKeyUntilItEnds` | One request, and a pool sized by its charge | As strict. The least charge, which ten requests in a fixed pool only implied, is now stated. The refusal, the other key and the return of the memory are checked as before |
| Python's tests | Hangs are called after 900 s and 180 s, not 120 s and 60 s | Laxer, but neither was a promise, and a hang still fails |
| The SDKs' ports, and tools installed before CI's lanes | | No check changes |

## Seen on the way

With seed 100, the referee's `freed` broke: [state stayed for 11 s](bugs/woken-gateway-keeps-state.md). That check is unchanged.
