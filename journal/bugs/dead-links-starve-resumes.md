# Machines that were lost in turn kept resumes waiting until they failed

**Found by** a model tester. One gateway lost its links to three of eight machines, 1.2 s apart. Of 200 resumes on the healthy ones, 155 waited over 5 s and 34 failed. It came from [an earlier fix](zone-cut-redoes-steps.md).

**Cause.** A resume has holders that were given up judged anew, which takes 1.8 s. A search ended only when all silent holders were given up at one instant. Out of phase they never were, so later resumes kept the earlier ones waiting.

Bridges had hidden it for links that a witness can carry. It still showed in the simulator where witnesses reach a machine and no bridge does: 49 of 198 resumes failed. On real processes the tester's case now passes with and without this fix.

**Fix.** A verdict stands for the holder's answer to all questions that were asked before it, unless the holder is heard again.

**Test.** `TestMachinesThatAreLostInTurnHoldNoResumeUp`. With one to four such machines, the longest wait in 40 s is now 1.8 to 3.1 s.

**Cost.** None. A resume still waits for one verdict on each such holder.

**What lost, by argument.** Letting verdicts stand for longer only makes it rarer, and brings back the steps that ran again after a gateway's own cut.
