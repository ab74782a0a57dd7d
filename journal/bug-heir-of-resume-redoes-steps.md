# The heir of a resume runs steps again beside their results

**Open.** It is the known issue `heir-of-resume-redoes-steps`.

**Found by** the simulator, as seeds 4714, 13166, 24034, 25766 and 32375 of the first 70,000, once [the checker](bug-audit-misses-steps-across-resume.md) compared heirs with the earlier generation.

**How it shows.** A resume loses or moves a stage's binding before that has passed the earlier generation's steps. Its heir is placed on a holder that still has their results, and computes them again. The tokens are the same.

**Cause.** Only a stage's first binding and an adopted standby name the earlier generation in their `Bind`. Any other heir starts from nothing.

**Test.** `TestKnownTheHeirOfAResumeRedoesSteps`.

**Why it is open.** No fix was tried. Until there is one, the checker counts such steps. It gives a verdict on an heir only for what the stage's first binding passed over, and only if no loss came between: see `checkResumed`.
