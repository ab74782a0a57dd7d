# `--replace` let a flaky machine end a sound stage

**Found by** a model tester, with real processes.

**How it showed.** A stage on a machine that miscomputed at random took a sound stage's name. That one exited, and the new one was kept out, so the replica was lost.

**Cause.** A takeover was refused only if both had a first answer. An engine that cannot repeat its own has none.

**Fix.** No answer is not agreement. If the holder has a first answer, a newcomer that was given that input must have the same. A sound machine may still replace a flaky one.

**Test.** `TestAReplacementMustRepeatTheFirstAnswer`.

**What is left.** An engine that gets no made-up input has no first answer in its record, so it is compared only once it is listed. It gets no work if it is wrong, but it has the name by then. This is the known issue `unchecked-engine-replaces-sound-one`, shown by `TestKnownAWrongEngineThatGetsNoMadeUpInputMayReplaceASoundOne`.
