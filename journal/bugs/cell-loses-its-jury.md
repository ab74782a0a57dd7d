# With no directory, the loss of a cell's gateways ends its stages' leases

**Found by** a model tester. **It is open.**

**How it shows.** The directory is down, and one cell's three gateways die, of seven in all. Its healthy stages lose their leases, and so may other gateways. All come back as guests, and every stream completes. Streams waited 5.5 to 6.3 s, and up to 42 steps ran again.

**Cause.** Those gateways were three of five jurors.

**What helped.** Since [nodes with no lease no longer wait for each other](split-side-never-serves.md), one run had a wait of 2.6 s and 3 steps that ran again. Its stages became guests over 0.7 s. Probably a resume passed over one that had no lease yet, but I did not trace that. The simulator repeats no step.

**What lost, by argument.** At most two seats for a cell cannot be had with two cells, and would only move the fault to the other one. It would help from three cells up, and needs jurors to say which cell they are of.

**Test.** `TestKnownACellLosesItsGatewaysWithNoDirectory`.
