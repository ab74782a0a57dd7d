# Tests had become laxer after they failed

**Found by** a model tester, from the commits between two releases.

**Cause.** Failures were met with a wider limit or a new excuse.

| Check | Now | Result |
| --- | --- | --- |
| A kill before a prefix's copy may cost 12 s | 5 s | Fails: `kill-before-held-first-token` |
| A resume must displace a standby | It must not | Fails: `full-memory-drops-standby` |
| Progress is what the gateway was told | One script goes by what was computed | Fails: `untold-progress-counts-twice` |
| A copy gets 3 s | 2 s | Fails, with 1,797 of 2,048 positions: `copy-lags-long-calls` |
| 80 requests overflow to another cell | 100 | Passes |
| The simulator's excuses `hounded` and `copies` | Deleted | None of CI's seeds needs them. Fresh seeds may |
| A halt excuses all lost positions of a run | Only those of its own bindings | Passes |
| Any stream may fail once a flawed stage has served | Only one that had a binding there | 600 seeds of `flaws` pass |
| A needless "sent away" counts after one fault | In every mode whose faults hit only stages | Those pass, and 200 of `troubled zones` |

**Tried and taken back.** Nine tests of real processes wait for juries before they kill the directory. Without the wait, `TestWholeDirectoryRestarts` failed: a healthy holder lost its name. That is a race, so it cannot be marked as expected, and the waits stay.

**Not changed.** The relays' tests still wait for every bid, and the audit still believes a holder's word for a failed call. The seeds of `TestOverfilledFleetsKeepThePromise` are still chosen, with 58 in the test of `preempted-stream-waits`.
