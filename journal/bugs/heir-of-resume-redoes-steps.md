# The heir of a resume ran steps again beside their results

**Found by** the simulator, as seeds 4714, 13166, 24034, 25766 and 32375 of the first 70,000, once [the checker](audit-misses-steps-across-resume.md) compared heirs with the earlier generation.

**How it showed.** A resume could not reach a stage's holder, went elsewhere, and lost that binding too. Its heir was placed on the first holder, which still had the results, and computed them again. The tokens were the same.

**Cause.** There were three. Only a first binding and an adopted standby looked for the earlier generation. A holder that woke gave the results to the resume's first try, and freed them a moment later, on hearing that it had been given up. And with a third replica the heir went there, since a holder that has just come back counts as slow.

**Fix.** A spare that becomes current gives its place to an earlier binding that is ahead of it, if their checksums agree. A binding that is given up keeps for 5 s the results that it took over and has not released. For 5 s after its launch, a resume rebuilds on the holder that it could not reach, if that answers again.

**Test.** `TestTheHeirOfAResumeRedoesNoStep`. The checker now fails any heir that steps beside the results.

**Cost.** Eight bytes in `Activate`. If the holder has kept only the results, a standby on it is given up for them, and the stage is rebuilt afterwards.

**What was not built.** Naming the earlier generation in the heir's `Bind` was the plain way. But a spare is dropped whenever an alarm proves false, and the results would have gone with it.

**A wrong guess.** With only the first part of the fix, the five seeds passed and the test still failed.

**What is left.** A resume does not wait for a holder that is silent, and does not leave a healthy one to go back. A standby elsewhere still takes over first. Those steps run again because their holder was paused or cut off for longer than a permit.
