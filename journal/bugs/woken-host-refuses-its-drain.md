# A host that woke during its drain was not drained

**Found by** a model tester.

**How it showed.** `drain --host` waited for a paused host. That woke, and had no work. The command then said "another process is at this address" for each process, and exited 1.

**Cause.** The processes answered the waiting question as their old instances, and then became new ones. The command told the old ones to drain.

**Fix.** It drains whoever answered at each address in its second check of peers.

**Test.** `TestAHostsDrainEndsAProcessThatHasStartedAnewDuringItsWait`, which failed without the fix.

**Cost.** None. A process that starts anew even later still makes the command exit 1, and a second run ends it.

**Not chosen.** Taking only the second check's list would pass over a process that has fallen silent since the first.
