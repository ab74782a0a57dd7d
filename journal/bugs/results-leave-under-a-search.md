# A draining stage left after it had told a resume of its results

**Found by** the simulator, on seed 9013398.

**How it showed.** A client resumed a completed stream just as its last stage began to drain. One step ran again, with no fault.

**Cause.** The stage answered that it had the results, and its peer that it had none. The search then waited for a newcomer. Meanwhile the stage handed the results to that peer and left, so the resume had nowhere to go.

**Fix.** Results that a resume has asked about no longer count as those of a finished stream. A drain waits for them, as it does for those of a stream that was cut.

**Test.** `TestADrainStaysForAResumeThatItHasAnswered`.

**Cost.** If that resume never comes, the drain takes up to 5 s more.
