# A gateway's own cut used up a healthy stage's time

**Found by** the outside check of a record, on busy cores.

**How it showed.** A gateway was unplugged for 0.83 s. It evicted a healthy machine 110 ms after the cut had healed, and two steps ran twice.

**Cause.** The stage's time to answer ran out during the cut. A witness's dial of under 100 ms was then all the evidence. This was inferred from the times, and the simulator shows the same with a pause of 110 ms.

**Fix.** If the gateway heard nobody for over a permit of the silence, the suspect gets two permits from the question, within the usual 1.7 s.

**Test.** `TestAHiccupAtTheEndOfAGatewaysCutCostsNoWork`.

**What failed.** Counting from the return of contact kept a frozen machine's work for 7 s behind a lossy link, which broke contact again and again.
