# A drain handed a stream to a rebuild that was long out of date

**Found by** the simulator, as seed 151 of the long histories.

**How it showed.** A stream waited 6 s in a drain, half a minute after a loss.

**Cause.** A draining heir had been raced by a peer, and had won. Only a holder that was well had such a rebuild dropped. So the drain took it for its heir, though it had stopped 1,800 positions back.

**Fix.** A holder that is leaving has it dropped too while the prompt runs, and gets a copy. After the first token, a rebuild falls behind by only a position for each token.

**Test.** `TestADrainHandsNothingToARebuildThatHasBeenPassed`.

**Cost.** None.
