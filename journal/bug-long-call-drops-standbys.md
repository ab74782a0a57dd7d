# One long call cost a holder's standbys

**Found by** the simulator, in a sweep of slow spells among other traffic, each followed by a kill. It was written to look for other shapes of [this bug](bug-queued-stream-leaves-no-standby.md).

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

## Still open

Few of the 15 were traced. In two the kill came while the standby's holder was still in its long call. Nothing tells that from a call that will never return, so the stream is rebuilt at a third replica. Waiting would cost 23 s after a real hang, and was not tried. That is `kill-during-standbys-long-call`: `TestKnownAKillDuringALongCallAtTheStandbyCostsARebuild`.

In another, the heir was stuck too before it had made a step, and so left no standby.
