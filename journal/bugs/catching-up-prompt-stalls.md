# A prompt that an earlier stage was still computing failed after a later stage's loss

**Found by** a model developer, with the simulator's runs of long histories (seeds 368 and 701).

**How it showed.** Only the standby of a prompt's second stage found it stored. That took over, the first stage needed over 30 s to get as far, and the request failed as `stalled`.

**Cause.** The heir has every position, so they all leave the last stage at once. The first stage's progress counted after that only if a first binding had found them stored, and a standby never told of its find.

The same rule had a second gap, with no fault in the request's life. It wanted every later stage to have found the prompt. If only a middle stage had, the last one computed it quickly, and a slow first stage then counted for nothing.

**Fix.** A copy tells its owner what it began with, and that counts once it has taken over. A later stage also has whatever has been delivered.

**Tests.** `TestAPromptThatCatchesUpSurvivesTheLossOfALaterStage` and `TestAPromptThatOnlyAMiddleStageHasStoredIsNotStalled`.

**Cost.** One message, which waits for company, for each standby that begins with stored positions.

**What was not used.** The heir's resume point would need no message. But a standby can be a little ahead of the owner by copying alone, and then [a rebuild would count as progress](rebuild-counts-as-progress.md).
