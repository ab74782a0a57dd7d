# A resume went to a holder that had been left, though a copy was further

**Found by** seed 711000397 of `forks` at 30607a1.

**How it showed.** A stage failed over and then moved, unheard by the client. The resume could not reach the last holder. It ran a step again on the first, while a healthy copy had the result.

**Cause.** A search put every binding that had been current before every copy. A copy is never ahead of its source, but it can be ahead of a holder that was given up earlier.

**Fix.** The answer that spares the most steps wins, and then the role decides as before.

**What failed.** Letting the longest answer win sent a resume back to a slow holder that was four positions ahead of its heir, all of which the client had seen. The stream was left with no standby.

**Test.** `TestAResumePrefersACopyThatIsFurtherToAHolderThatWasLeft`.
