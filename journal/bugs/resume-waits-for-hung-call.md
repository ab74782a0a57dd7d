# A resume on a stored prompt waited 23 s for a call that it was not in

**Found by** a model tester, also by itself in random load beside a request that hangs.

**How it showed.** A client hung up before its first token and resumed. With two idle peers, it waited until the hung stage exited.

**Cause.** A binding that is taken over does not hand back until it has loaded what it inherited, since those may be steps that nobody has had. That counted a prompt that it had merely found in the store, which the stuck engine could not import.

**Fix.** Positions that it found are no steps of its own, so they hold nothing up.

**Test.** `TestAResumeOnAStoredPromptLeavesAHungEngine`.

**Cost.** None.

**What did not work.** The first test passed without the fix: the simulator's client has no cursor before its first token, so its resume took nothing over. Hanging the engine in an import showed nothing either, since a kind of call that has never been timed counts as stuck only after 11.5 s.
