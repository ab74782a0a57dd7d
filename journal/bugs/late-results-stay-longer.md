# Results that arrive late stay past their limit

**Found by** the simulator, in seeds 17641 and 17880, after other fixes had shifted the seeds. Seeds 8004743, 71017789 and 71018088 have failed with the same words. **It is open.**

**How it shows.** A stage keeps a stream's results for some 3 s longer than the 37 s. No request is affected.

**Cause.** A stage that leaves hands its results on with the time that is left, as a duration. The heir counts that from the message's arrival, so any time on a cut link is added.

**No fix was built.** The heir would need to know how long the message took, which no message says. Keeping results too long costs only memory, while dropping them too soon repeats steps. The simulator's limit was left as it is.

**Test.** `TestKnownResultsThatArriveLateStayLonger`.
