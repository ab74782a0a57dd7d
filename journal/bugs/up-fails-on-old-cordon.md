# baton up did not come back under an old cordon

**How it showed.** A model tester drained the host of a local cluster, and ran `baton up` again. It failed after a minute, and did not name the cordon.

**Cause.** It waited for a gateway to accept requests, which a cordoned one never does. And `baton uncordon` needs a running cluster.

**Fix.** A cordoned process ends the wait. `up` names the cordons, and keeps running. Dropping them at the start would lose something that was confirmed.

**Test.** `TestUpRunsAgainUnderItsOldCordon`.

**Cost.** `up` reads the directory while it waits for its gateways.
