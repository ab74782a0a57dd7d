# Strikes that a gateway could have ruled out ended requests

**Found by** the simulator (seed 50001876), and a model developer's sweep of 61 long prompts under about a kill a second.

**How it showed.** Innocent requests got 422, and their prompts were barred.

**Cause.** Three kinds of evidence went unused.

- Four strikes were taken for one position's doing if each overlapped the last. A last one with unknown positions overlapped all, though the others lay apart.
- A struck prompt's calls are announced, but a holder's death outside them still counted, and at any position.
- A popular prompt is on every holder, so no loss was ever without it. That other copies had computed the same positions counted for nothing.

**Fix.** Strikes add up only if they all have one position in common. A death outside a watched prompt's calls is no strike, as in a trial. A strike is in doubt if a running copy has passed its positions. That copy must have the same sampling, unless the model says that those positions do not depend on it, and the call was not the first.

**Tests.** `TestOnlyStrikesAtOnePositionAddUp`, `TestAKillOutsideAWatchedPromptsCallsIsNoStrike` and `TestKillsWhereACopyHasPassedEndNoPrompt`. For the other side, `TestCopiesThatPassDoNotExcuseABadSeed` and `TestCopiesThatPassDoNotExcuseSamplingThatEndsAFirstCall`.

| Runs with a 422, of 400 | Before | After |
| --- | --: | --: |
| Different prompts | 11 | 1 |
| Copies of one prompt | 50 | 10 |

**A bug in the first fix.** It took `StateIgnoresSampling` to mean that nothing reads the sampling before the last position. But the first call makes the state, and is given it. A model tester sent sampling on which that always crashed, beside a good copy: it ended 8 processes and one more for each retry, and was never barred. It now ends 4, and gets 422.

**Cost.** A prompt that ends engines only now and then can end eight while a copy of it runs.

**What did not work.** Remembering for 30 s that a prompt had got past a strike left 7 runs instead of 9, which is within chance, so it was dropped.

**What is left.** Copies of a prompt that none has finished are each struck once, in calls that nobody announced. Three such kills and one in a call of its own are just what a bad prompt does that was sent three times at once.

**The mutant "lost machines prove nothing"** needed a second patch to die, since losses elsewhere put the same strikes in doubt. They do not if each machine has one whole replica, and the test now has that layout too.
