# Checks replayed a bad request until no replica was left

**Found by** a model tester, with real processes.

**How it showed.** A model that gets no made-up input had five supervised replicas. The fleet's first request crashed the last stage's sampler, and was sent once. 85 processes had crashed 10 s later, and it did not stop.

**Cause.** The request's first call had worked, so it became the specimen for checks. But a replay also samples and exports. The gateway gave it to each newcomer and its whole panel at once, and never forgot it.

**Fix.** An input is known to be good only for what has worked with it. A last stage keeps a specimen only once that request has had a token. A specimen that no engine has replayed goes to one engine at a time, and is not used again while that one is silent.

**Tests.** `TestASpecimenThatEndsAnEngineIsNotReplayedAgain`, where one process ends in place of 50, and `TestARequestThatFailsBringsNoInputThatHasNotWorked`.

**Cost.** A new fleet's last stages get their first check after a whole prompt, and not after its first call.

**Wrong guesses.** The specimen was first banned for good. One long call then left an idle fleet with nothing to be checked on, which `TestASlowSpellPutsNoCheckOff` caught. And a stage whose engine had crashed still sent an empty answer, so the gateway took it for a survivor and asked the panel.
