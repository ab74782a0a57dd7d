# Checking the tests that were changed, a sixth time

A model that wrote none of them read each hunk between 298d1883 and 9a3d26f8 that changes an existing test, checker, mutant or excuse. It also read the guarantees beside those of 298d1883 and of the release ea9b975e.

## Weaker

| What | Change | Verdict |
| --- | --- | --- |
| The simulator's judge of endings | A new excuse: a stream may stall for a guest's old result | **Too wide at first.** It asked only whether a stage that had once worked for the client had lost its name. In mode `juries` that covered 37 of 5,552 clients, of which 11 stalled. Since 9a3d26f8 the stage must still withhold that stream's result as it ends. It takes the holder's word for that |
| `TestAStreamGoesOnOnceAGuestKnowsThatItsOldResultIsLost` | Replaced by two tests, and its mutant went with its mechanism | **With a successor, the stream must now fail where it had to go on.** That is [the new rule](results-of-an-old-epoch.md#a-freed-name), which the order of the promises demands and the changelog admits. Both tests forbid a repeated step, which the old one allowed |
| The mutant `a record says what is borrowed` | It removes two safeguards | **A gap.** With only the record's removed, both scripts of a move to another cell pass, since the holders now say the same. The record still matters if a stream lost all its stages at once |
| The simulator's check of drafts | A stage that has just become a guest may run a right draft again | A new excuse, but narrow: once for each guest's name, and a draft is no step |
| `TestAnHeirsPromptGoesOnWhileItsNewStandbyGains` | 2.4 s, not 1.7 (51378413) | **The release had neither the test nor the limit.** It began at 0.9 s, when the rest of the prompt got no copy, and became 1.7 with a mechanism that was taken out for failing innocent requests. 1.7 stays as an expected failure. It takes 2.27 s, and its mutant 2.48, so 2.4 still catches that |

## As strict, or stricter

- **`mayLeave`** remembers a lag for 32 s and not 2, and counts a late pulse. But the client must now have hung up by itself, so no dropped connection is excused. A client that left a sound gateway once a second failed all four runs of two tests, on a host with three tasks to a core. After one real lag, such a client would pass for the rest of a test. The tests' own transport turns knocks off, which with their `Silence` of a minute needed 5 s to act.
- **The audit's rule for guests** now also judges results that come under the real name again, or under a second guest's. Its test fails without either. It no longer takes for old what was computed as a guest, which was a false alarm.
- **The referee's keep-alive** had counted as a token, and so hid any wait over 20 s. It no longer ends a wait.
- **The referee leaves `n: 17` out** in the upgrade of `baton up` too, and only if that begins with the release, which has no choices.
- **Seven mutants of policy** have another test or patch, and each is caught. Eleven mutants of epochs moved from policy to safety, where each must show its own symptom.
- Two scripts gained seeds or a case and kept the old ones. The case of a queued request must now pass.

## The guarantees

Merging the manual's pages weakened no promise. "No step runs twice" lost the excuse "lost its name", and so has the release's terms again. These differ from the release:

| The release said | Now |
| --- | --- |
| "Killing processes never gets a prompt barred like that" | It had dropped out, though three tests check it. **It is back,** with two promises that the merge left only in a comment: a bar is lifted if a wrong machine caused it, and a request whose exports fail gets its answer |
| Of the checks of engines, "no request waits for them" | Gone since 20d49bde. The limit of 1% of an engine's time stands. No test was found that holds the rest |
| Earlier stages recompute for a rebuild if activations are larger than the state | If they are over half of it. The code changed so, to copy less |
| Streams go on after most gateways restart with no directory | Only with their `--history` folders. Otherwise they can fail, or wait 37 s. The changelog's "What got weaker" has both costs |

## Not weaker, but untested

A stage that becomes a guest twice must go on withholding the first epoch's results. At 0a09ad91, every script about guests passed without that rule (`oldResults.lost`), and the audit looked only at a stage's last time as a guest.
Both have been mended since: a script has the case, with a mutant, and the audit checks each time.

## Later changes, up to the release

These were read, and not run.

| What | Verdict |
| --- | --- |
| `TestABusyGatewayFindsALossAFewLooksLater` has [one expected failure](tests-that-turn-on-a-seed.md) | **Weaker.** The limit and the seeds stay, and the bug is listed. But the system was not fixed, and that case has no upper limit now. Runs that need a third look or more rose from 4 to 16 of 50, so the spreading of streams has a real cost there. The release had no such test |
| f6c93ceb makes the permit as short as it was | No test changed, but **three pass only because they have their old draws again,** which is a change of seed by other means. Their passing shows nothing about the three weaknesses, which are listed as known |
| `TestAVerdictComesAsTheLastPermitEnds` | It keeps its four seeds, and gains two |
