# The prompts of a hung call run out of time behind its streams

Open. **Found by** a model tester.

**How it shows.** One call of 200 ms hung, with about 20 streams and 4 prompts, on one of two replicas. One prompt failed as `stalled`. In the simulator, with three stages and calls of 400 ms, more requests failed than there were prompts, so streams did too.

**Cause.** Prompts wait for the streams until 27 s, and stall at 29 s. Each then gets a call of its own, in turns with the heir's other work.

**Test.** `TestPromptsOfAHungCallOutliveItBehindItsStreams`, which is expected to fail.

**What was tried.** Prompts got a time by which they need a step, as streams have, and shared calls with other prompts as far as that required. Requests that failed in 16 simulated runs each, with one stage, two or three replicas and calls of 400 ms:

| The call hangs | Today | With the change |
| --- | --: | --: |
| Once, by chance | 36 | 0 |
| Because of one of the prompts | 115 | 376 |

Today a bad prompt often stalls before its turn. With the change it gets a call, and hangs the last of two replicas under 40 streams. Any change that gives every prompt a call does that, since nothing tells the bad one from the rest. With three stages the change saved none.

Hurrying prompts only while two replicas work leaves the tester's case as it is. With a bad prompt, it also failed a few innocent ones that shared its call, and that complete today. Both changes were dropped.
