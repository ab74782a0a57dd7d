# A prompt resume ran steps again when memory was full

**Found by** the referee's scene `crowded`, seed 7711.

**How it showed.** Ten steps of two million ran twice, though nothing failed. Each was the step of stage 0 that was under way when a client hung up in order to resume. In the two that were traced, the resumes came 1 ms and 200 ms later.

**Cause.** A binding stays for 5 s after a hang-up, but `makeRoom` counted it among the things that nothing depends on. On a full stage the next claim or copy freed it within a millisecond. The rule is old: what was new is that the checker counts these steps.

**Fix.** Such a binding keeps its memory for 0.75 s, whoever wants it. That is under the second after which a wait for memory displaces a generation. The scene then still redid one step: a stage that was draining when a stream came to it also freed the state at once. It now waits as long.

**Test.** `TestAPromptResumeRedoesNoStepInFullMemory`: about 30 resumes redid 29 to 51 steps in each of four seeds, and now none. `TestAPromptResumeRedoesNoStepOnADrainingStage` has the drain.

**Cost.** On a full stage, the memory of a resumable stream that is hung up comes free up to 0.75 s later. Meanwhile a standby may be dropped, or a turn in memory ended, instead.

**Still open.** A later resume on a full stage (`late-resume-in-full-memory-redoes-steps`) or one that was draining when the stream came to it. Keeping the state for all 5 s would let clients that hang up stall the others for that long.
