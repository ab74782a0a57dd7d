# A resume trusts a holder that has been replaced

**Open.** It is the known issue `replaced-holder-redoes-resume`.

**Found by** the simulator, as seed 50086049.

**How it shows.** A gateway is cut off from one stage, and gives its work to an heir. The client misses the tokens that follow, and resumes at another gateway. Its cursor leads to the first holder, which has heard of nothing, and now runs the heir's steps again. The tokens are right.

**Cause.** A stage is sought only if the cursor's holder lacks a running binding.

**Test.** `TestKnownAResumeTrustsAHolderThatWasGivenUp`.

**Why it is open.** No fix was built. A lapsed permit is no sign by itself, since every resume after a gateway's loss finds one. A fix would have such a holder wait while its peers are asked, which costs those resumes a search.
