# With no directory, a cell that had lost its gateways got all retries refused

**Found by** a model tester, as a lead: in small cells, requests with a ticket got 503 after 2.9 s.

**Cause.** A retry asks a gateway of every cell for its earlier try. If none of a cell's answered, it waited for the directory to drop them, or for its own gateway to take that cell over. With no directory, only the next cell does the latter. So all other cells refused every retry for the whole outage.

**Fix.** Once all of a cell's gateways are lost, the retry's own gateway asks that cell's stages, as it does for a resume.

**Test.** `TestARetryLooksIntoACellThatHasLostItsGateways`. On real processes, the tester's run had 13 such refusals before, and none after.

**What lost.** Just leaving the cell out runs the first try's steps again. The next cell's gateway answers for those stages only once it has missed their gateways itself, which an idle one never does.

**Cost.** Such a gateway links to the lost cell's stages, until 30 s after its last retry.

**What is left.** A retry is still refused once if it comes just as the cell is lost, and the waits for its gateways and for a silent stage add up to 2.9 s. The longest in the simulator was 2.5 s. With a permit of 0.5 s it is refused there too. This is the known issue `lost-cell-refuses-one-retry`, shown by `TestKnownARetryIsRefusedAsACellLosesItsGateways`.
