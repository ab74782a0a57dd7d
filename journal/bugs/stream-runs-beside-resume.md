# A stream went on beside its resume, on a stage that had just joined

**Found by** the simulator.

**How it showed.** A gateway heard neither its holder nor its client's hang-up. It moved the stream to a newcomer, and 9 steps ran twice.

**Cause.** A resume fences older streams only at the holders that its search asks.

**Fix.** A gateway repeats its recent resumes to each new holder, with its first poll. The old gateway needs a round trip more, since it must hear a report before it binds. If it comes first all the same, the question ends its binding.

**What is left.** A newcomer that the resume's gateway cannot reach is on the far side of a split. It could wait for word from every gateway, but then one frozen gateway would keep all new stages from work.

**Test.** `TestANewcomerRefusesAStreamThatHasBeenResumed`.

**Cost.** One question to each newcomer for each resume of the last 29 s.
