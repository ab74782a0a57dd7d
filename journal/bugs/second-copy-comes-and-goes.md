# A second copy comes and goes (open)

**How it showed.** Four streams of 8,000 positions ran for 130 s on busy cores, and nothing failed. They grew by under 5,500 positions, and 118,164 were copied.

**Cause.** `tooLongToRebuild` both adds a second copy and drops it. It follows the measured cost of a position, which swung between 0.11 and 0.36 ms. Each time a rebuild seemed to take over 2.5 s, a second copy was made. A second later it seemed quicker again, and the older copy was dropped.

**Test.** `TestKnownAnEngineWhoseSpeedSwingsCopiesAgainAndAgain`.

**Tried.** Keeping a second copy until a rebuild would take under a quarter of the limit passes that test's check. No other simulated test was run with it.
