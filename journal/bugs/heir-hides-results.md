# A second resume took an empty heir, and not the results beside it

**Found by** the simulator, in seed 7289, once other changes had shifted it.

**How it showed.** A resume found results with no state, and their heir began to rebuild on the same stage. The client resumed again meanwhile, and those steps ran again.

**Cause.** A stage offers one binding of a completion. It preferred a current one to one that had been replaced, however little the first had.

**Fix.** It goes first by the steps that a binding spares the resume, as gateways already did between stages.

**Test.** `TestASecondResumePrefersResultsToTheirHeir`.

**Cost.** None seen.
