# Stopping `baton up` lost usage records in silence

**Found by** a model tester.

**How it showed.** `baton up --usage` was stopped while its disk was full, which had room 2 s later. One of 1,170 requests was billed, and none was reported as dropped.

**Cause.** A gateway's exit waits 5 s for the disk, and then leaves word of the loss. The supervisor killed it after 1 s.

**Fix.** With `--usage`, the supervisor waits 10 s more.

**Test.** `TestAStopLetsAGatewaySaveItsRecords`, which failed without the fix. The tester's script bills all.

**Cost.** With `--usage`, a frozen gateway holds a stop for 11 s. Without it the wait stays 1 s, so a bad disk can cost the last of the history.
