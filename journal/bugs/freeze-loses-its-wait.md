# The live page could give a gateway's freeze no wait

**Found by** CI, in one run of `TestLivePageDoesNotBlameAStageForTheGatewaysFreeze`.

**How it showed.** "gateway/0 froze for 3.1 s" had a longest wait of 212 ms, while the page's own figure said 3 s.

**Cause,** from reading. One timer noticed the freeze, and another charged each second's waits to the open events. After a freeze both are due at once. If the second ran first, there was no event yet.

**Fix.** A sample looks for a freeze itself before it charges anything.

**Test.** `TestAFreezeHasItsWaitWhicheverTimerWakesFirst` in `internal/operate/dashboard`.

**Cost.** None.
