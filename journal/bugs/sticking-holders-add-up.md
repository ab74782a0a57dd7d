# A stream waits for the long calls of neighbouring stages in turn

**Found by** a model developer, in the simulator. **Open.**

**How it shows.** Activations outweigh the state, and engines stick for 4 s at random. In 17 of 200 runs a stream waits over 5 s for calls that it is not in.

**Cause.** In [those that were traced](../second-faults.md), a holder stuck with a result undelivered, while its reader was being rebuilt and needed that engine for its inputs. To leave it would run a step twice.

| When a stuck holder with no standby is left | Late, of 200 | Worst wait |
| --- | --: | --: |
| After 3 s, as now | 17 | 8.1 s |
| After 1 s | 15 | 9.8 s |
| After 10 s | 20 | 13.1 s |
| After 5 s, and also with a standby unless that is whole and its source is not stuck | 39 | 9.2 s |

So no timing ends it. A result would have to move without its state, which was not built.

**Test.** `TestKnownAStreamIsPassedBetweenHoldersThatKeepSticking`.
