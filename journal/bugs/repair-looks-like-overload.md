# The end of a repair looked like an overload

**Found by** the simulator (`TestSlowCopiesLeaveTimeForPrompts`).

**How it showed.** Just after a machine was lost, two requests got 429 from stages that ran a twentieth of their limit.

**Cause.** A stage's lag is the least recent wait of its tokens. It took no samples during rebuilds, so the few tokens between them, which had waited for one, were all that it had.

**Fix.** A token that runs while rebuilds wait counts as not having waited.

**Test.** That test. Over 24 runs of it, a stage reached this limit 9 times before, and never after.

**Cost.** None measured.

**What failed.** Leaving out the waits for imports too changed nothing.
