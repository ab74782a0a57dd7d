# A check's input could end five engines at once

**How it showed.** A gateway sent one made-up input to five machines together. If a token in it crashed the engine, all five ended, and a stage with five replicas or fewer lost all its state.

**Fix.** The holder whose check is due computes the input first. Its peers get it only once that has answered.

**Test.** `TestAnExamsInputEndsOneProcessAtMost`. Five processes ended before, and one does now.

**Cost.** A check takes two calls in turn, in place of one. A crash that comes only in a later call can still reach all five.
