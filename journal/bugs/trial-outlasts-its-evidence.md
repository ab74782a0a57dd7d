# Copies of a long prompt stalled behind its trial, or ran with no standby

**Found by** a model tester.

**How it showed.** After two kills under a prompt of 50 s, each new request with that prompt was accepted, got no route, and failed as `stalled` beside five idle replicas. Copies that already ran got no standby, so a third kill cost 15 s, or the request.

**Cause.** Copies of a prompt on trial are kept to one holder, so that a bad one ends few processes. But a trial lasts until the prompt has tokens, long after it has passed the positions at which the engines were lost.

**Fix.** Once any copy has passed every position that could explain all strikes, the others get routes and standbys. A new copy gets 429 if that may take over half of its time. The strikes still stand.

**Tests.** `TestCopiesDoNotStallBehindALongPromptOnTrial`, `TestCopiesOfAPromptThatHasLostAStageTwiceGetStandbys` and `TestACopyIsRefusedWhileATrialHasFarToGo`.

**Cost.** If a prompt is bad further on, and one of its two strikes was chance, its copies are no longer on one holder when they get there.

**What was not done.** A waiting copy could count the trial's progress as its own. It would then wait for the whole prompt, and compute it again. The second test first passed without the fix: its model's state ignored the sampling, so the other copy put the strikes in doubt, and no trial began.
