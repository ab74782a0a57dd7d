# A prompt that crashed engines one call late ended any number of them

**Found by** a model tester, with an engine that returns the bad call and dies in the next, as after damage to its heap.

**How it showed.** One prompt ended 10 to 23 processes of seven replicas that restarted after a second. The limit is eight. In the simulator it ended 19 to 76, and once failed a bystander.

**Cause.** A trial announces each of its calls, so a death outside one was no strike, and nothing else counted it. The next call of a busy engine is someone else's.

**Fix.** Such a death is still no strike, so it brings no 422 and no bar. But deaths that all follow a call with one position are among the request's eight tries, once the holders are known to be gone. The count ends with the trial.

**Test.** `TestAPromptThatEndsEnginesOneCallLateHasEightTries`. The tester's case ended 2 and 8 processes in two runs.

**Cost.** An innocent request that loses eight holders, each in or just after a call with one position, ends with 500. A retry of the bad prompt has eight tries again, as any does whose strikes are in doubt.

**What did not work.** Counting every such death failed three innocent copies in `TestAKillASecondBarsNoPopularPrompt`, which had only waited in line. Making the death a strike in doubt was dropped before it was built. Its positions are unknown, so it would add up with any real strike, and one kill in a trial's call would then convict an innocent prompt. The first test passed without the fix: its heirs were idle, so the next call was the prompt's own.
