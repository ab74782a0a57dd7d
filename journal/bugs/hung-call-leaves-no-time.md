# The streams of a hung call ran out of time on their heirs

**Found by** a model developer, in a sweep of the simulator.

**How it showed.** One call hung, nothing else went wrong, and up to half of its streams failed as `stalled` beside healthy peers. With a token that hangs every engine, long streams failed behind it.

**Cause.** When the holder exits, its generations have 6 s left. Each got a call of its own, and 30 calls of 200 ms take longer than that. And a heir took them in any order, so a long stream could be behind the bad one, with no time for a second rebuild.

**Fix.** The gateway tells the heir how soon each stream needs a step. Before each call the heir works out how many must share it for all to be tried by then. That is still one where there is time, and always for a prompt. A stream that can be rebuilt within a second lets the longer ones go first.

**Tests.** `TestAllStreamsOfAFullCallOutliveItsHang`, `TestStreamsOfAHungCallOutliveItOnABusyHeir` and `TestLongBystandersOfAHungTokenGoBeforeAShortStream`.

| Sweep of the first fix, with one request that hangs | Before | After |
| --- | --: | --: |
| About 60 streams a replica, a bad prompt: streams that failed in 72 runs | 51 | 0 |
| The same, with a bad token | 155 | 128 |
| 3 streams a replica, of up to 7,000 positions: runs with a failure, of 450 with three or more replicas | 10 | 6 |
| The same, of 150 with two replicas | 42 | 33 |

**Cost.** Streams that share a trial's call with a bad token fail with it. A trial has one more field.

**What did not work.** At first the gateway fixed the company itself, at two calls for each stream, spread evenly over the heirs. A model tester then lost 2 to 21 streams of about 35, in five runs of five. A standby that lags needs one more call, a busy heir puts two of its own after each, and standbys are not spread evenly. The simulator's test had an empty heir, and so showed none of this. A larger factor would have been one more guess: only the heir sees how fast its line moves. The tester's case now passes two runs of two.

Streams that wait behind the second hung call could leave after 1 s, before it counts as stuck. That brought 128 down to only 106, so it was dropped. In the run that was traced they went to the engine that had just restarted, whose first calls are small.

**What is left, and why.** Three promises meet here. A call of 20 s is waited for, since its steps must not run twice. Nothing tells it from a hung one until then. And a generation must advance or fail in 30 s. So those in the call have at most 10 s for all that follows, whatever the limit on a call is between 20 and 30 s: any second fault can take longer, and so can a second rebuild. Only a longer limit for a generation that has waited out a hung call would save them all, and clients are promised the 30 s.
