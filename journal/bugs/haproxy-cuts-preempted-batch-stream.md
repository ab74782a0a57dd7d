# The shipped HAProxy cut preempted batch streams

**Found by** a model tester.

**How it showed.** A batch stream was cut after 35 s of silence, though it may wait for ten minutes.

**Cause.** The balancer takes silence for a frozen gateway, and only resumable streams sent comments. A long prefill was cut in the same way.

**Fix.** Every stream of a running gateway or proxy speaks. One that is not resumable sends a comment after 20 s of silence.

**Test.** `TestAPlainStreamThatWaitsSendsComments`, for both.

**Cost.** A client that cannot skip comments now meets one in so long a wait.

**What was rejected.** A timeout of ten minutes would hide a frozen gateway for as long. The balancer cannot give it to batch streams alone, since the tier may come from the key.
