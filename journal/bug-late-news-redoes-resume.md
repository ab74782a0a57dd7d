# A resume misses a stage that its gateway has not heard of

**Open.** It is the known issue `late-news-redoes-resume`.

**Found by** the simulator, as seed 1024656.

**How it shows.** One gateway's watch of the directory lags. Meanwhile a stage is moved, and a stream goes to the newcomer. Its client resumes at the gateway that lags, which asks every holder that it knows and finds nothing. That stage starts afresh, so the steps beyond the cursor run again. The tokens are right.

**Test.** `TestKnownAResumeMissesAStageThatItsGatewayHasNotHeardOf`.

**Why it is open.** No fix was built. A gateway cannot tell a holder that it has yet to hear of from one that has died, so waiting for news would delay every resume after a crash. A fix needs a fresh read of the directory when a search finds nothing, or its revision in the cursor.
