# A drain's reserves held up the copies that protect

**Found by** the simulator, as seed 701 of the long histories.

**How it showed.** A holder drained while it computed prompts. Their standbys got nothing for 4 s, and the prompts ran on, so a loss would have cost them over 4 s and more with every second.

**Cause.** Copies go in the order of how far they are behind, as a measure of what a loss would cost. A reserve starts from nothing, so it went first, though its stream has a standby and would lose nothing. A prompt waits only for a copy that is under way.

**Fix.** While prompts wait and a loss would cost over a second, a copy that has less than another of the same binding ranks as if it were at most 100 ms behind.

**Test.** `TestASecondCopyDoesNotHoldUpTheCopyOfAPrompt`.

**Cost.** That test's drain takes 1.8 s longer. Reserves now share the engine, where the one that lacked most went first.

**What failed.** Doing so with no prompts too. With slow exports, the top-ups of one stream took all of the engine, and the drain got no reserve at all. `TestASlowCopyHoldsADrainOpenOnlySoLong` showed that.
