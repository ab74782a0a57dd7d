# The wait for a gateway's cable left no time for a takeover

**Found by** a model tester, on real processes. It came with the fix for [a shared cable](shared-cable-redoes-steps.md).

**How it showed.** A gateway ran on one of two machines, with a lease of 5 s or more. The other machine froze. With calls of 400 ms, or a permit of 1 s, streams waited 5.2 to 6.0 s.

**Cause.** That loss looks like a cut of the gateway's own cable, which was waited for for 3 s and a permit, whatever was to follow. If the machine also had the directory's leader, the election passed for more proof of a cut, and the wait began again.

**Fix.** Where one machine is all that is across the cable, the wait ends in time for the takeover. That time comes from the reports: three calls and the step delay at each stage, and the uncopied work. There, a late directory counts only after 3 s, when an election would be over.

**Test.** `TestTheWaitForTheOnlyOtherMachineLeavesTimeToTakeOver`. Five of its six settings failed before.

**Cost.** With two machines, the cuts that cost no work get shorter as takeovers get longer. With calls of 400 ms at four stages, none is waited for. With quick calls, 400 runs with cuts of up to 400 ms still cost no stage its work, and cuts of up to 800 ms did in 22 runs of 400, against 21.

**A wrong guess.** The first limit took a link's silence to begin at the freeze. Once the link has stalled, it counts from the first poll, which with a permit of 2 s was 0.8 s later.
