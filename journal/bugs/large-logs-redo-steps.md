# With large logs, a healthy stage ran steps again

**Found by** model testers (reports `reproduced`, `record` and `core`). [An earlier entry](../large-logs.md) knew of the first form, and the checker excused it.

**How it showed.** With activations that outweigh the state:

- A kill of stage 1 made stage 0 run 2 to 4 undelivered steps twice, if the streams had begun from a stored prompt, or had lost their standby too.
- One call of 1.5 s at stage 1 made stage 0 compute about 1,170 positions again.
- After a drain of stage 0, a kill of stage 1 cost 8.7 to 12.3 s, although it had a ready standby.

**Cause.** A binding whose reader needed outputs that its log had forgotten gave up, with its state and whatever it had not delivered. A stuck call sent its bystanders to a rebuild at once, which needs those outputs. A handover copies no log, so the heir began beyond what the next stage's standby had.

**Fix.**

- The binding stays. A second binding inside its holder, a *refill*, recomputes only the forgotten beginning. Its outputs go out in the first one's name, once they match the checksums that this has kept. So the rule that only a current binding is read still holds.
- A stage that could leave a stuck engine only at that price waits until the call has lasted 3 s.
- After a handover, the later stages' standbys are topped up at once.

**Tests.** `TestAKillRedoesNoStepOfTheStagesBeforeIt`, `TestOneSlowCallCostsNoStageItsLargeLog` and `TestADrainLeavesTheLaterStandbysUsable`, and every seed, since the checker no longer excuses such a step.

**Cost.** A second state for as long as a refill runs. Up to 2 s more for such bystanders. Link protocol 4.

**What went wrong on the way.** The simulator found three mistakes in the first form.

- A standby's reader can subscribe before the standby is activated. Its refill then read from the peer that it had been copying.
- A stage that had handed back needed a refill from the stage before it, whose own replacement waited for it. A replacement now waits for such a reader only if there are outputs left for that reader's heir.
- With short memory, a log waited for its refill, the refill stood in line behind another generation, and that one needed the log's room. Putting refills first in line was worse: with four times the work that fits, the longest waits of 60 runs were 5.5 and 7.6 s. A refill now passes only if there is room, and is not paged out, which gave 3.7 and 4.1 s.
