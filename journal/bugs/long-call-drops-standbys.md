# One long call cost a holder's standbys

**Found by** the simulator, in a sweep of slow spells among other traffic, each followed by a kill. It was written to look for other shapes of [this bug](queued-stream-leaves-no-standby.md).

**How it showed.** In 58 of 150 runs, a stream was rebuilt and waited over 5 s.

| Cause | Fix |
| --- | --- |
| A call of over a second counts as stuck, and all standbys at its holder were dropped | They stay until a peer has a copy, as at a slow holder. One that is in the call, or that a first token waits for, still goes |
| A stream that left such a holder, or went home after a false alarm, left no standby | Every handover of a long stream from a holder that stays does |
| A standby at a slow holder was dropped if the stream's own was in trouble too, and the stream rebuilt | It is kept |
| A resume adopted the standby that its cursor or its holder named. After a move that was the new holder, or a copy that had only begun | It adopts the longest that its questions have found |
| A new copy reached an heir before that was activated, passed for ready with nothing, and replaced the standby | A spare tells no copy that it has caught up, and no copy replaces a longer one |

**Tests.** Those in `demotion_test.go`. Of 400 runs of that sweep, half with 2.5 s more before the kill, 15 are still late.

**Cost.** A stuck holder keeps that memory. If it never returns, a stream with no third replica has a standby that is of no use, where it had none.

## A kill during that call

Few of the 15 were traced. In two the kill came while the standby's holder was still in its long call. Nothing tells that from a call that will never return, so the standby was dropped for a rebuild at a third replica.

**Fix.** The standby takes over, leaves at once for the rebuild, and stays behind as its standby. The stream goes back if the call ends first. It does so once for each token, or a row of long calls would let no rebuild finish.

**Tests.** `TestAKillDuringALongCallAtTheStandbyCostsUnderFiveSeconds`: the waits were 7 to 15 s. `TestAStreamDoesNotWaitForACallAtItsStandbyThatNeverReturns`.

**Cost.** The rebuild begins two round trips later. After a freeze it begins only once the holder is lost, and behind a large log only 3 s into the call. If the holder sticks again before a token, the rebuild starts afresh.

**Still open,** as `kill-during-standbys-long-call`: `TestKnownAKillDuringAVeryLongCallAtTheOnlyCopyWaitsForIt`, where there is [no second copy](../one-list-of-copies.md). Its call has 7 s left, and the only state is inside that engine. Only a second standby could help.
