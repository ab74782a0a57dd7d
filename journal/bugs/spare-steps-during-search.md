# A spare could run steps while its resume's state was sought

**Found by** the simulator, as seed 83021892.

**How it showed.** A resume took over a binding that had computed nothing, and its engine then failed. The stage's standby took over and ran three steps. The search ended, the generation was launched again elsewhere, and they ran again.

**Cause.** The spare of a stage that is sought was dropped only if its holder had declined, and not after any other loss.

**Fix.** It is dropped whatever ends the binding.

**Test.** The seed, in `TestSeedsThatOnceFailed`. **Cost.** None: such a spare has no more than its holder had.
