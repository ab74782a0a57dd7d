# In a deep pipeline, a kill just after a drain cost up to 8 s

**Found by** a model tester.

**How it showed.** With 64 stages, large logs and calls of 20 ms, stage 62 drained, and its heir was killed within a second. The stream waited 8.2 to 8.4 s.

**Cause.** The heir's own rebuild was under 2.5 s, so the drain waited for no reserve. But behind large logs each earlier stage first computes a slice of the same positions, one after another.

**Fix.** The limit on a stream's exposure is lower by three calls for each such stage, down to what a standby that keeps up lacks. Other handovers count the same time when they decide to leave a standby.

**Test.** `TestAKillJustAfterADrainOfADeepStageCostsUnderFiveSeconds`. In the tester's script the wait is now 1.4 s, which is one token's time.

**Cost.** In such pipelines, more drains and first tokens wait for a copy.

**What failed.** The first try changed nothing, since an heir that has never run reports no time for a call. It now goes by its peers'.
