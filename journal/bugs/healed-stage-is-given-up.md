# A stage was given up after its cut had healed

**Found by** two model testers. The second case is `healed-stage-loses-its-work`.

**How it showed.** A machine was cut off for 0.4 s. It came back, and its tokens reached clients. Up to 0.85 s later it lost its work, and steps that it had begun after the cut ran again.

**Cause.** A stall had stretched permits to 1.5 s. The verdict was reached in the cut, waited for the last permit to end, and was never taken back. Witnesses' findings never aged either.

**Fix.** A verdict ends when its evidence does. A revocation lasts only while `health` advises it, and the gateway looks once more when the permit ends. Witnesses are asked anew if their finding is three permits old, or if the stage could start steps well after it. One of them also dials a second time during its wait.

**Test.** `TestAStageThatAnswersWithinItsPermitKeepsItsWork`.

**Cost.** One more dial in each inquiry. A real loss under a stretched permit is acted on about 100 ms later.

**Wrong guess.** Taking the revocation back seemed enough, but one step still ran twice in 70 real cuts. That run was not traced. The likely cause is that a stage gets an input after the heal while its own reports still wait for TCP's timer. The second dial and the rule about the permit's end are for that.

**Not built.** Revoking only once the permit has ended needs no new verb. But a stage that can send and not receive has its permit extended by each report.
