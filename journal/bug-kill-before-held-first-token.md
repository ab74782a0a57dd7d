# A stored prompt is computed again if its only store dies before the first token

**Found by** a model tester. **Open.**

**How it shows.** A request on a stored prompt of 12 s is accepted, and its stage is killed 0.2 s later. The first token comes 12 s after that.

**Cause.** No survivor has the prompt. The request is then where it would be had the kill come 0.2 s before it, and no way of computing it is quicker.

**What was fixed.** If computing took over 30 s, the request failed as `stalled`. An heir's progress through positions that were only found stored now counts, in the owner and in the checker. `TestALostStoredPromptIsComputedHoweverLongThatTakes` shows it.

**Ways that were weighed, and not built.** Not using a store that no peer shares would make every such request wait 12 s. Refusing it gives the client the same wait. Copying all long stored turns to a peer after each loss or join would close the gap for turns, at the price of gigabytes just when standbys are remade, and would leave it open for a prompt that is borrowed from a running request.

**Test.** `TestAKillBeforeAHeldFirstTokenCostsUnderFiveSeconds`, which is expected to fail.
