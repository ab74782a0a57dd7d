# With large logs, a standby that was a little behind cost a whole rebuild

**Found by** a model developer, with the simulator's runs of long histories.

**How it showed.** A middle stage was drained, and its heir and the stage before were lost 100 ms after the handover. The stream waited 10 s, in 3 of 16 phases. In seed 1454, a loss came while new standbys lacked 130 of 3,200 positions, and streams waited 16 s.

**Cause.** The heir needed a few outputs that the stage before had forgotten, or had never had. That stage computed them again from position 0, and so did each one before it.

**Fix.** The second state in which it does so now starts as a copy of the first, up to the position that the reader needs. So it no longer matters why a standby is behind. It still starts from 0 if the first state is paged out, or if copying is dearer than computing.

**Tests.** `TestTwoStagesLostWithinAStepOfAHandover` and `TestANewStandbyBehindALargeLogSavesWhatItHas`.

**Cost.** An export and an import in place of the computing. A failure of either counts as a failed export.

**What was not enough.** Topping a reserve up at the handover (`TestCopiesAreInStepSoonAfterAHandover`) left a gap of one step.
