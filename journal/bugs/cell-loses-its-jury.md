# With no directory, the loss of a cell's gateways ends its stages' leases

**Found by** a model tester. **It is smaller, and still open.**

**How it shows.** The directory is down, and one cell's three gateways die, of seven in all. Its healthy stages lose their leases, and so may other gateways. All come back as guests. Streams first waited 5.5 to 6.3 s, and up to 42 steps ran again. Once [nodes with no lease no longer waited for each other](split-side-never-serves.md), one run had 2.6 s and 3 steps.

**Cause.** Those gateways were three of five jurors. Two more faults made that costly.

- Stages had no lease until they were invited, eight at a time. In one run that took 4.6 s, and gateways gave up on those that had to wait.
- A gateway that became a guest lost its seats on other gateways' juries. They went on dialing its old instance, and were refused. So all gateways lost their leases, one after the other. A pause of 3 s in an outage did the same, with no cells.

**Fix.** A voucher now says whether its juror goes on with no directory. A stage whose jury is gone takes that as an invitation, at the moment at which its lease ends. And a gateway that becomes a guest dials those for whom it has vouched.

**Measured.** In the simulator, with 128 stages, the longest time with no lease fell from 3.4 s to 20 ms. With real processes, 108 stages and cells made smaller to suit, the longest waits were 1.3 and 2.7 s before, and 0.4 and 0.9 s after. No step ran again in those four runs. The full case, of 324 stages, was not measured: on three cores even its control failed, and streams failed both before and after.

**Cost.** One byte in such a voucher. The last release ignores it. Two mutants now did no harm in their tests, which therefore also check that no stage with work becomes a guest.

**What is left.** The stages still change their names. A gateway whose own jury is gone starts anew, which costs its streams about a second. If both of a stage's other jurors do, it waits for them. In 24 more simulated runs, with 128 stages and three or four gateways lost, no step ran again and no stream failed. The longest wait was 1.5 s after kills, and 4.8 s after losses of power.

A later search for the repeated steps found none in 16 more runs, with six or seven gateways and steps of 10 to 370 ms. No stream failed. The longest waits, of 4.8 and 5.1 s, came after losses of power in which two other gateways became guests. No further fix was built.

**What lost, by argument.**

- At most two seats for a cell cannot be had with two cells. It would also end the leases of a cell that is only cut off from the others.
- Two jurors of five could extend a lease, if it took four to free a name. The loss of a zone would then reserve its names for six hours, and gateways of the last release free a name with three.
- Seven jurors only move the fault to four gateways.

**Tests.** `TestStagesThatLoseTheirJuryGoOnAtOnceIfAJurorDoes` and `TestAGatewayThatBecomesAGuestKeepsItsSeats`. `TestKnownACellLosesItsGatewaysWithNoDirectory` shows the rest.
