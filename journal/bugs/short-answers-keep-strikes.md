# A short answer never cleared its strikes

**Found by** a model tester (`core2-short-answers-keep-strikes`).

**How it showed.** A prompt with an answer of two tokens met two kills, then one, and completed both times. After one more kill it got 422, and was barred for 10 minutes.

**Cause.** Strikes that a generation had got past were withdrawn in its next round. One that completed first withdrew only the others.

**Fix.** Every ending withdraws them.

**Test.** `TestAShortAnswerClearsItsStrikes`.

**Cost.** None.
