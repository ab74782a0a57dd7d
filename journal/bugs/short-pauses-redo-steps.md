# Short pauses ran steps twice

**Found by** a model tester, in the report "core".

**How it showed.** A gateway that stalled for 130 to 150 ms took all its work from healthy stages. So did a machine's
pause of 90 ms, although the manual allowed that only after a whole permit of 120 ms.

**Cause.** The timeout ran by the wall clock, from the last heartbeat. Heartbeats are half a permit apart, so 60 ms of
pause could be enough. And the links noticed a stall of their own process only if it lasted 160 ms, so a shorter one
made every holder look silent. The first buffered report that was read on waking then passed for the answer to a probe.

**Fix.** One condition for every eviction for silence: a poll has been unanswered for a whole permit. That time is added
up from one look to the next, and a gap counts for at most an eighth of a permit, so the gateway's stalls hardly count
whatever their length. The extra half permit for a machine that still answers is gone.

**Tests.** Those in `internal/verify/sim/pauses_test.go`. Without the fix they had 10 to 28 evictions each.

**Cost.** A frozen machine loses its work 195 ms after its last heartbeat, not 120.

**What failed.**

- Counting from when the heartbeat was due, and not from the poll, left 3 evictions in 20 pauses. The likely reason is
  that a holder keeps to the interval of its previous permit, which may be longer than the gateway's present one.
- The longer wait let a request end a fifth process in `TestSparesThatDieInARebuildAreStrikes`. A spare that had not
  answered stopped being a suspect when it was activated, since a running holder is given until its heartbeat is due.
  A suspect now stays one until something arrives.
