# A stored prompt is computed again if its only store dies before the first token

**Found by** a model tester. **Open.**

**How it shows.** A request on a stored prompt of 12 s is accepted, and its stage is killed 0.2 s later. The first token comes 12 s after that.

**Cause.** No survivor has the prompt. The request is then where it would be had the kill come 0.2 s before it, and no way of computing it is quicker.

**What was fixed.** If computing took over 30 s, the request failed as `stalled`. An heir's progress through positions that were only found stored now counts, in the owner and in the checker. `TestALostStoredPromptIsComputedHoweverLongThatTakes` shows it.

**Why holding or refusing cannot help.** The first token needs the prompt's state. If the only machine that has it dies, it must be computed, whatever was decided at admission. Refusing the request, or not using that store, gives its client the same wait every time, and not only after a kill. So only a copy that exists before the request can help. A finished turn has one, at its standby, so two cases are left.

| Case | What would end it | Why that was not built |
| --- | --- | --- |
| A turn whose second copy was lost, or that was stored with no peer | Copying all such turns after each loss or join | It moves gigabytes just when running streams need their standbys remade, for turns that may never come |
| The prompt of a running request | Letting the new standby borrow from that request's | The borrowed state takes as long to save as to copy. No progress shows meanwhile, so with a slow export the hold would end with no standby. It was designed, and not tried |

**Test.** `TestAKillBeforeAHeldFirstTokenCostsUnderFiveSeconds`, which is expected to fail. Copying turns at a join would not pass it: with no kill its first token waits 2.7 s for the copy, and the kill comes 1.2 s after the join.
