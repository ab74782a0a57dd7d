# The policy's mutants leave CI

**The problem.** A mutant of the policy is caught by one scripted simulation. Any change of timing gives that simulation's seed another history, so a mutant can survive a change that has nothing to do with it. That has failed CI more than once. The 361 mutants also take about 40 core-seconds each, mostly to compile.

| Option | What it showed |
| --- | --- |
| Take out only the 78 whose tests name their seeds (commit 8586e54a) | The other scripts all run on seed 1, which is as much a chosen seed. "A stream that starts again searches" survived on seeds 1, 2 and 7, and was caught on the other five of eight. The 283 also needed about 24 minutes on their eight cores |
| Give the simulations half of the cores | By arithmetic it would fit in 25 minutes. The tests that judge waits by the wall clock would lose 8 of their 20 cores. Not run |
| Take them all out | Chosen. `go test` still checks that each patch applies, and the mutants of safety stay in CI |

**The cost** is that a test can stop guarding its policy, and nobody sees that until `make mutants OF=policy` is run. It must pass before a release.

**It does not pass now.** The 283 were run once, after the redesigns of verdicts and of checks. The one above was mended with more seeds. These six survived, and have not been traced. Each needs a sharper test, or else shows a rule that can now be deleted. The 78 were not run.

- a wrong writer's pages are erased
- stalls
- tokens repay a rebuild
- more dials for a lossy machine
- an inquiry that outlasts its suspect's exit
- a witness that does not
