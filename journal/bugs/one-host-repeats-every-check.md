# A fleet on one host repeated every check

**Found by** the search for why [such a fleet stops sooner](../a-late-fleet.md) than 4184008 when it is short of CPU.

**Cause.** A machine that no other bears out is compared with itself: it computes the input again, and its first input too. Every process of the panel did so, which made 15 probes for an exam.

**Fix.** If the processes agree, one repeats for all. If it has changed its answer, or gives none, the next is asked. In a simulated minute with 36 replicas, probes fell from 6,166 to 2,926 and answers from 4,143 to 2,508, with as many exams. An engine that is slow enough for the limit of 1% to bind saves only 4%, and gets twice the exams.

**Tests.** `TestOneProcessRepeatsACheckForItsHost` and `TestEveryProcessOfAHostThatGoesWrongIsFound`.

**What is left.** The shortage was not measured again on real processes. Fleets on several hosts gain nothing, and random panels still examine a stage twice as often as it needs.
