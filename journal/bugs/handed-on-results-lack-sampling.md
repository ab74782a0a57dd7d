# Results that a drain had handed on were computed again with no sampling

**Found by** seed 4102 at 1e0a140. 4184008 has the same code.

**How it showed.** A resumed stream of an inexact model got tokens that did not follow from its history. With an exact model the checksums caught it, and a sound stage was counted as having diverged.

**Cause.** A draining stage hands a peer the results of its finished streams, without their requests. A resume that took such results over gave them only its fields, which is all that results left in place have lost. If the next stage then needed earlier outputs, the refill opened its state with a zero seed and temperature. An inexact model's checksums cover only tokens, so nothing noticed. It takes a model whose state before the last stage depends on the sampling.

**Fix.** One function now gives a binding its request, whether it is new or revived. That also mends the memory counted for its fields and notes.

**Test.** `TestResultsThatWereHandedOnAreRefilledWithTheRequestsSampling`. The simulator now objects to any state that is opened with a seed that no request has.

**A wrong guess.** The first script passed for an inexact model. Its seed was 1, and the simulated model takes the low 16 bits for rounding.
