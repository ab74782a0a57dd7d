# After a change of key, `up` reported an outage

**Found by** a model tester (report "operator").

**How it showed.** From the second step of the change, `status` called restarted members unreachable, and then said "no quorum" for good, while requests completed.

**Cause.** `up` read the key once, for one lasting client of the directory.

**Fix.** It reads the file and connects for each reading, as `status --directory` does.

**Test.** `TestUpFollowsAChangeOfKey`.

**Cost.** A handshake for each `status`.
