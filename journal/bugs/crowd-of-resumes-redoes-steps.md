# Resumes in a crowd ran steps again

**Found by** a model developer, as the cost of [a budget for questions](resumes-flood-their-gateway.md).

**How it showed.** Among 160 stages, all but the first 25 resumes of a crowd went by their cursors alone. One whose gateway had just replaced a stage that it could not reach ran that stage's steps again.

**Cause.** Each resume sent each holder a message, and kept its own list of who had answered. That could not be afforded, so most did not ask. Searches for a lost stage had no budget at all.

**Fix.** The budget now counts messages, and a question that finds it spent waits for the next. A holder gets all the questions that it has not had in one message, and answers only those that it knows something of. The gateway keeps two numbers for each holder. Searches for a lost stage go the same way.

**Tests.** `TestAResumeInACrowdLooksPastAHolderThatWasGivenUp` and `TestALostGatewaysResumesShareTheirMessages`.

**Cost.** In a crowd, a resume waits for the next message: 32 ms among 160 stages, or up to a tick more. Each holder still notes each resume's rank. `Locate` and `Located` have changed, in a protocol that has not been released. In three runs each of `bench/workloads/many-resumes.json` on 16 cores, the worst extra wait rose from 1.4 to 2.1 s to 1.9 to 2.3 s.

**What it uncovered.** With the new timing, seed 1 of `TestAPromptResumeRedoesNoStepInFullMemory` counted one step twice. A stage with no state had delivered that result and handed over, and the client hung up before the heir had computed anything. The resume then did that heir's rebuild, as steps. The checker did not count such positions if the heir was taken over, and now does not if it had nothing to take over. Its verdicts are the same. At first that also left out an heir that had a copy: `TestAResumeRedoesAStepThatAnHeirHadACopyOf`. Having a search find the empty heir was tried first, but a full holder frees it.
