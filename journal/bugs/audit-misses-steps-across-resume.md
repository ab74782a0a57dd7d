# The audit missed steps that ran again across a resume

**Found by** a model tester, whose engines kept their own record.

**How it showed.** A drained stage left just as its frozen gateway woke, and up to 20 steps ran twice. `baton audit` said that the promises were kept. It counted the steps as "after a hang-up", though no client had hung up, or did not count them at all.

**Cause.** A stream that its gateway launches again is recorded as cancelled, like one whose client left. And only a resume's first binding was compared with the earlier generation, so nothing was if that one never stepped.

**Fix.** A launch again is no hang-up. Every binding of a resume is compared, from where those before it had got to.

**What failed.** Judging each heir as if it were a first binding broke five seeds of 70,000, for the bug below.

**Tests.** `TestAResumesHeirMayNotPassOverAHealthyHolder`, a case of `TestAStepIsRedoneOnlyForACause`, and the counts in the test below.

**Cost.** None.

The verdict on those steps needed [another fix](audit-excuses-early-exit.md).

The wider check also found [a bug in the product](heir-of-resume-redoes-steps.md).
