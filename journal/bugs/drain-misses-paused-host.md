# A paused host was reported as drained

**How it showed.** A model tester paused a host for 9 s around `drain --host`. The command exited 0, and the processes woke and ran on.

**Cause.** Each round asked only who was listed or had a proven lease, so silence became success when the lease ended.

**Fix.** A command remembers who was at the place. Each must answer, or be seen to have ended: its port refuses, or another process answers there. A host whose leases ended before the command began is still missed, since nothing says where its processes ran: `TestKnownDrainMissesLongPausedHost`.

**Test.** `TestASilentProcessIsExpectedBeyondItsLeaseUntilItHasEnded`.

**Cost.** A command that starts just as a machine vanishes exits 1 after 15 s.
