# The prompts of a hung call run out of time behind its streams

Fixed in part. **Found by** a model tester.

**How it shows.** One call of 200 ms hung, with about 20 streams and 4 prompts, on one of two replicas. One prompt failed as `stalled`. In the simulator, with three stages and calls of 400 ms, more requests failed than there were prompts, so streams did too.

**Cause.** Prompts wait for the streams until 27 s, and stall at 29 s. Each then gets a call of its own, in turns with the heir's other work.

**Fix.** If a second replica comes while a short prompt waits behind streams, and runs none, the prompt moves there. That is usually the hung holder's successor. The prompt then takes no turns with tokens, and a bad one hangs no stream. The tester's case passed three runs of three, and failed the one without the fix.

| Requests that failed in 192 simulated runs, with 4 to 30 new prompts, calls of 200 or 400 ms and restarts of 0.5 to 3 s | Before | After |
| --- | --: | --: |
| Two replicas, a hang by chance | 523 | 312 |
| Two replicas, a bad prompt | 1,006 | 798 |
| Three replicas, either (384 runs) | 469 | 472 |

Moving prompts to any heir that had served its streams gathered them behind a bad one: with three replicas, 372 failed beside it instead of 344.

**Tests.** `TestPromptsOfAHungCallGoOnAtItsHoldersSuccessor`. With no restart, `TestPromptsOfAHungCallOutliveItBehindItsStreams` is expected to fail.

**What was tried first.** Prompts got a time by which they need a step, as streams have, and shared calls with other prompts as far as that required. Requests that failed in 16 simulated runs each, with one stage, two or three replicas and calls of 400 ms:

| The call hangs | Today | With the change |
| --- | --: | --: |
| Once, by chance | 36 | 0 |
| Because of one of the prompts | 115 | 376 |

Today a bad prompt often stalls before its turn. With the change it gets a call, and hangs the last of two replicas under 40 streams. Any change that gives every prompt a call does that, since nothing tells the bad one from the rest. With three stages the change saved none.

Hurrying prompts only while two replicas work leaves the tester's case as it is. With a bad prompt, it also failed a few innocent ones that shared its call, and that complete today. Both changes were dropped.

Leaving the wait for a hung call out of the 30 s would save all of them. It was not built: the API promises an error after 30 s with no progress, and load balancers are told to wait only 35 s.
