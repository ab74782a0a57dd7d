# A resume took an input for a result

**How it showed.** Six of 5,000 forked runs, such as seed 71003393, ran a step again though a healthy holder had its result.

**Cause.** A search compared how many positions each other holder had computed with how many inputs the cursor's holder had received. A holder that was cut off from its gateway gets its last input after its permit has lapsed, and never runs it. If its heir had run just that step, the two looked equal, and the resume stayed.

**Fix.** A binding that is taken over says how many results it has, and the search compares those. `TestAResumePrefersAResultToAnInputThatWasNeverRun` pins it.
