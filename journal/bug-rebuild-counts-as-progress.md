# A rebuild put off the 30 s limit

**Found by** the simulator, as seed 1019921.

**How it showed.** A prompt lost two stages, and went 48 s with no progress and no ending.

**Cause.** An early stage's positions count as progress if all later stages have them already, which is meant for stored prompts. A later stage's heir was taken to have all that lay below its resume point. So a slow rebuild of positions that had passed every stage long before counted too.

**Fix.** They count only if some stage has found them stored.

**Test.** `TestARebuildIsNoProgress`.

**Cost.** Such a prompt now fails as `stalled` if its rebuild takes over 30 s, as it does after the loss of one stage.
