# A dead build kept the next one out

**Found by** a model tester.

**How it showed.** All processes of a model with no `Settings` were killed. The stages of a new build then exited again and again with "is another build", while `status` showed no stage.

**Cause.** The check of builds also read the names that were only reserved.

**Fix.** It skips those. If such a holder is only cut off, gateways keep the two builds apart, as they do in an outage. Nothing else was tried.

**Test.** `TestABuildWhoseNameIsOnlyReservedBarsNoOther`.

**Cost.** None.
