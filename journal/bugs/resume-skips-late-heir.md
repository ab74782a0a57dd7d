# A resume did without a healthy heir that answered late

**Found by** a model's review, and shown on real processes by a model tester.

**How it showed.** A client missed a failover, and resumed at a gateway that lost its packets to the heir for 0.5 s. 31 steps ran again, and the audit excused them.

**Cause.** A search passed over a late holder once a stage was "accounted for": by a holder that had results, or by a dead one and its standby.

**Fix.** A search waits for every holder's answer or verdict. The notion of an overdue holder is gone, and so is its excuse in the record.

**What lost, by argument.** The review's patch waited only if no holder had a running binding. But a holder that was given up keeps its results, and cannot know that an heir has more.

**Tests.** `TestAResumeWaitsForAnHeirThatItsClientNeverHeardOf`, and `TestAResumeWaitsForAnHeirOnAnIsland`, in which 98 steps ran again.

**Cost.** While a gateway's link to any one stage is cut, its resumes wait until the cut heals or that stage is given up. In `TestAResumeWaitsForAHolderBehindABriefCut`, a cut of 1 s costs 1.0 s, where it cost under 0.3 s. A frozen stage still costs about one permit.
