# A resume ran steps again when memory was full, or its stream had completed

**Found by** the referee's scene `crowded`, seed 7711, and by a model tester (report `reproduced`).

**How it showed.** Ten steps of two million ran twice, though nothing failed. Each was the step of stage 0 that was under way when a client hung up in order to resume. And if a stream completed while its client heard nothing, the resume computed all the missed tokens again.

**Cause.** A binding's results went with its state: at once on completion, and after a hang-up as soon as a claim wanted the memory. A stage that was draining when the stream came to it also freed it early.

**Fix.** The two are freed apart. For the rest of the 5 s a remnant keeps the checksums, the undelivered outputs and, at the last stage, the tokens. A resume replays those, and has the state rebuilt only if it needs a new step. A draining stage waits for those of streams that were cut, and sends those of completed ones to a peer, or waits for them too if no peer says that it has kept them.

**Tests.** `TestAPromptResumeRedoesNoStepInFullMemory`, `TestALateResumeRedoesNoStepInFullMemory`, `TestALateResumeRedoesNoStepOnADrainingStage`, `TestAResumeOfAFinishedStreamRedoesNoStep`, `TestADrainHandsOnTheResultsOfAFinishedStream`, `TestADrainWaitsForTheResultsThatItCannotHandOn`, `TestTheResultsOfAFinishedStreamOutlastOtherWork` and `TestAHangUpCostsOtherStreamsNothing`.

**Cost.** A resumable stream leaves 2 KiB, and 8 to 12 bytes for each position, at each stage for 5 s. A drain can last until 5 s after any hang-up, and with no peer until 5 s after a resumable stream has completed. Accepted work that needs the memory of remnants waits for them, up to 5 s, and [new work is refused](results-fill-memory.md).

**What did not work.**

- Keeping the whole state for 0.75 s, whoever wanted it. Later resumes still redid a step. Worse, admission had given that memory away already, so a model tester saw the next prompt cost other streams their standbys, or their state: waits of 6 to 8 s.
- Keeping the whole state of a completed stream for 5 s. It held every drain open, which broke `TestHundredsOfJoinsAndLeavesUnderLoad`.
- Giving the remnants of completed streams an eighth of the memory, and dropping them for a waiting generation or after 0.5 s of a drain. Each of those made a resume compute everything again.
