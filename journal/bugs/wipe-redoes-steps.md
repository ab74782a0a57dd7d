# A wiped directory makes healthy stages run a step again

**Found by** a model tester, who emptied the disks of two of three members. It repeated in both of two more runs.

**How it showed.** About one position of each stream ran again on stages that had neither died nor been paused. The tokens were right.

**Cause.** Every process loses its name, and drops all that it did under it. The simulator shows two forms.
- After an outage of 3 s, the leases have run out. Each stage had stopped in time, and its reader had accepted every output. But the reader loses those too, so a token that was halfway starts again at the first stage.
- If a process hears of the wipe while its lease still runs, it stops at once, and also loses the output that it had yet to deliver.

No call outlasts its lease in either, so the documented exception does not cover them. The simulator had not noticed, since it reports a wipe as a cut of every stage.

**Not fixed.** Going on until the lease has run out would only turn the second form into the first. Gateways could hold tokens back before any lease ends, but that would pause streams in every election, and does nothing for a prompt. A whole fix has a stage keep its results across the loss of its name, and the gateway seek them under the new epoch. Neither was tried.

**Test.** `TestKnownAWipedDirectoryRedoesSteps` (`wipe-redoes-steps`).
