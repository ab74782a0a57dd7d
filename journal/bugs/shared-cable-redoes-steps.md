# A gateway beside a replica took its own cut for the loss of others

**Found by** the simulator, after the fix for [a flapping cable](flapping-cable-redoes-steps.md).

**How it showed.** The gateway ran on one of two machines. One to five cuts of up to 400 ms took the work from healthy stages in 100 runs of 100, and cuts of up to 200 ms in 43.

**Cause.** The stages on the gateway's own machine answered its probes, which passed for proof that it could hear. Only a third machine could show an outage. With one, a holder could still lose its work in the middle of a cut, or just as the others came back.

**Fix.** Only an answer from across the cable shows that the cable works. With no third machine, the holder's neighbours are asked. Nobody across the cable loses work while the latest probes have no such answer, for up to 3 s and a permit. A holder that was silent in an outage has 3 s of working cable afterwards.

**Tests.** `TestGatewaysFlappingCableCostsNoStageItsWork`, `TestOnlyAnotherMachineShowsThatASharedCableWorks` and `TestAFreezeOnTheOnlyOtherMachineIsFoundInTime`. In 300 runs each with cuts of up to 100, 200, 300 and 400 ms, no stage lost its work for silence. On real processes, nine cuts of 350 ms redid 22 steps in both of two runs before the fix, and none after it.

**Cost.** With a gateway on one of two machines, the freeze or silent loss of the whole other machine costs its streams 1.7 to 2.1 s with the usual lease, and 3.2 s with a long one. So does that of a stage which is alone there. A stage among others is found as fast as before, in about 0.2 s. Up to 2.5 s of uncopied work may follow, so with a long lease the worst case was over 5 s, [until the wait made room for it](wait-for-the-cable-outlasts-promise.md). The longest wait in simulated runs with long prompts and large states was 4.1 s.

**What did not work.** Waiting only 1.8 s, as for lost packets, would have left room for that worst case. It still lost work in 31 runs of 100.

**A wrong guess.** Six of the seven runs in 100 that were put down to this bug, with three machines, were something else. The stages beside the gateway had been cut off from the directory for a whole lease.

**Ended** by [witnesses](../witnesses.md), which replaced these rules. Until then, cuts of up to 800 ms with a lease of 20 s cost a stage its work in 18 runs of 300 on two machines, and in 13 on three.
