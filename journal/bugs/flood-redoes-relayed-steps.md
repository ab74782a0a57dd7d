# A late gateway gave up other cells, and then healthy stages

This is also `third-less-cpu-stops-cells` and `cut-front-redoes-steps`.

**Found by** a model tester.

**How it showed.** With no fault but a flood of hang-ups, 776 steps ran again. With a third less CPU for 20 s, up to 294 requests failed.

**Cause.** Each answer to lateness made more work. A front gave a back up after 400 ms, whatever its own delay. After three backs it dialed every stage of that cell. It then timed their silence while their handshakes waited in its own queue.

**Fix.** A gateway that is late blames nobody.

- A back's silence counts more slowly as the front's own round trips queue, and not at all while its lease is in doubt.
- A silent back keeps its streams until a colleague has answered far sooner.
- The front dials another cell only once all gateways there refuse dials, have left the directory, or have been silent for 1.7 s of that time.
- A stage that has never answered is not given up while others that were dialed with it are still arriving.

**A wrong guess.** With the relay mended, the new test still failed. A gateway that read 700 ms late, or had just woken from a pause, took all its own stages for unhealthy. So it *borrowed* the next cell's. No report had named that. It now borrows only for stages that it has given up, or while it is on time.

**Tests.** `TestLateGatewaysStayInTheirCells`, `TestAFrontThatWakesWithNoLeaseDialsNoOtherCell`, `TestAHolderIsNotGivenUpWhileHandshakesStillArrive` and `TestARelayedStreamRedoesNoStepAfterItsGatewaysZoneWasCutOff`. Before, a gateway listed up to all 18 stages and not its 6, and gave up 15 healthy ones.

**Cost.** If all gateways of a cell fall silent at once, its streams wait 2.5 s and not 1.2 s. One silent back costs what it did.

**What lost, by argument.** Stopping the clock above some delay never gives up a frozen back at the edge of admission, where that delay is usual. Witnesses cannot tell a late back from a frozen one.
