# A resume stayed with an heir that had nothing

**Found by** seed 721004277 of `forks`.

**How it showed.** A cursor named an heir that was cut off before its first input. The resume computed everything there, though a healthy holder had answered that it was further.

**Cause.** The heir took the resume, since it had the binding, but had no reuse to report. The search compared only with holders that had declined or reported.

**Fix.** A holder's answer to the search, which follows the order to bind, also shows that it has told all that it has.

**Test.** `TestAResumeLeavesAnHeirThatNeverHadAnInput`, which redid 12 steps.
