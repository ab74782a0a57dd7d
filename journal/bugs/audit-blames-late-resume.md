# The audit reports a step twice for a resume that came too late

**Found by** a model tester, whose clients hung up and resumed 7 s later.

**How it showed.** With no fault, `baton audit` said of about 2% of those resumes that their holder still had the result, and exited with 1. The record showed that it had freed it seconds before.

**Cause.** The checker judges a generation 5 s after its last event, and keeps a summary for its resumes. A holder frees the result a few hundredths of a second later than that. If the judgement fell in between, the summary never learned of it.

**Fix.** A late `Freed` goes into the summary, however late it is. Other stragglers no longer hide the summary from a resume.

**Test.** `TestAResumeIsJudgedByAStateThatWentLate`.

**Cost.** None.
