# A resume whose state had been freed rebuilt its stages one after another

**Found by** a model tester, whose resume of 9,000 positions had no token for 32 s on four stages, and 56 s on six. A later one, which found nothing, took 9 s.

**Cause.** A stage that has kept only its results hands back at its first new input, and that came only once the stage before it had been rebuilt.

**Fix.** Such a stage says so when a resume takes it over. As soon as one stage needs an heir, all of them are handed over, from the last backwards. A log that has been delivered is not read again.

**Test.** `TestAResumeWithNoStateRebuildsItsStagesTogether`.

**Cost.** None. The wait is still that of one rebuild, even with standbys, if a stage has an output that it has yet to deliver: its reader's heir needs the log before that, which is recomputed.

**What did not work.** Handing all over in any order. An heir serves nothing until it has matched what its reader has had, so it was still two rebuilds if that reader was the old one. Adopting the old standby of a stage that had handed back was tried with it, and left out: one that has gone rebuilds only once it has taken over.

**What failed at first.** One run on six real stages still took 22 s. The stages answer over separate links, and one that said so only after the others had asked for heirs was not handed over. The simulator shows that wait once one link is held up: `TestAStageThatAnswersAResumeLateIsRebuiltWithTheOthers`. A late answer now joins the others.
