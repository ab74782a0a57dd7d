# A prompt that an earlier stage is still computing fails after a later stage's loss

**Found by** a model developer, with the simulator's runs of long histories.
**Open.**

**How it shows.** Only the standby of a prompt's second stage finds it stored. That takes over, the first stage needs over 30 s to get as far, and the request fails as `stalled`.

**Cause.** The heir has every position, so none leaves the last stage. `takeAdvanced` counts the first stage's progress then only if a slot has `reused` them, and a standby's find is not recorded there.

**Not tried.** Recording at the takeover what the heir has found. The checker of liveness must agree with it.

**Test.** `TestAPromptThatCatchesUpSurvivesTheLossOfALaterStage`, which is expected to fail.
