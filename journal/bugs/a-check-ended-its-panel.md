# A check's input could end five engines at once

**How it showed.** A gateway sent one made-up input to five machines together. If a token in it crashed the engine, all five ended, and a stage with five replicas or fewer lost all its state.

**Fix.** The holder whose check is due computes the input first. Its peers get it only once that has answered.

**Test.** `TestAnExamsInputEndsOneProcessAtMost`. Five processes ended before, and one does now.

**Cost.** A check takes two calls in turn, in place of one. A crash that comes only in a later call can still reach all five.

**What the fix broke.** An engine that takes no made-up input is admitted by such a check, on the start of a request. If its peers were lost while it computed, nobody was left to ask, and it got in with no comparison. The simulator had no such engines, so a review found this. With one sound peer and a flawed newcomer, 20 of 20 answers were wrong if the peer died, and 9 if it was silent for 4 s. A newcomer's peers are asked at once again, and none is wrong. That input has already been computed for a request, so it is unlikely to end them.

Peers that were silent before the check still let it in. [That is fixed too](../checks-on-real-input.md#when-all-peers-are-silent).
