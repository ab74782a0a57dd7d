# With no directory, a gateway waits for the only other machine

**Found** with [another fix](drain-with-no-directory-holds-resumes.md). **It is open.**

**How it shows.** The directory is down, and one of two machines loses power. A stream of the gateway on the other fails as `stalled`.

**Cause.** The gateway sees just what it would if its own link were cut. It waits 30 s, so that no healthy stage's step runs again.

**What was tried.** With a wait of 3 s in place of that, the simulator gave these, for one stream with a step in flight:

| Fault | Now | With 3 s |
| --- | --- | --- |
| The other machine loses power | It fails | It waits 3.5 s |
| The gateway's machine is cut off for 2 s | No step again | No step again |
| The same, for 4, 10 or 20 s | No step again | A healthy stage's step runs again |

A repeated step is worse than a failed stream, so the wait stays. A fix needs word from a third machine, such as a connection that a directory member's machine refuses. That was not built.

**Test.** `TestKnownTheOnlyOtherMachineIsLostWithNoDirectory`.
