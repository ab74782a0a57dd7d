# The policy's mutants leave CI

**The problem.** A mutant of the policy is caught by one scripted simulation. Any change of timing gives that simulation's seed another history, so a mutant can survive a change that has nothing to do with it. That has failed CI more than once. The 361 mutants also take about 40 core-seconds each, mostly to compile.

| Option | What it showed |
| --- | --- |
| Take out only the 78 whose tests name their seeds (commit 8586e54a) | The other scripts all run on seed 1, which is as much a chosen seed. "A stream that starts again searches" survived on seeds 1, 2 and 7, and was caught on the other five of eight. The 283 also needed about 24 minutes on their eight cores |
| Give the simulations half of the cores | By arithmetic it would fit in 25 minutes. The tests that judge waits by the wall clock would lose 8 of their 20 cores. Not run |
| Take them all out | Chosen. `go test` still checks that each patch applies, and the mutants of safety stay in CI |

**The cost** is that a test can stop guarding its policy, and nobody sees that until `make mutants OF=policy` is run. It must pass before a release.

## The first whole run

All 388 were run on 7200ea92, which took 55 minutes on about three cores. 31 survived, and only six of those had been known.

| Why it survived | Mutants | What was done |
| --- | --- | --- |
| A hang-up now brings its stream to rest, so the test left no result in flight | A return takes kept results over; a suspect's last call counts; deposits go with a resume; the request of results that were handed on; a search waits for the verdict; a verdict needs fresh witnesses | Those tests cut the stream with no rest. So does every test that used `hangUpInAStep` |
| A transcript hid the loss | An empty heir loses a search; a wide search after another deal; results wait for a frozen front | The first two check the step in flight or the state. The third patches the transcript's time |
| Chosen seeds had moved | A preempted heir keeps its standby; a wait outlasts a preemption; a resume finds a victim's state; a resume behind a victim learns its names; spoilt stages use no stored state | Each has a script that forces its case. The third only saves a resume one or two launches |
| Another rule now covers the test's case | A wrong writer's pages are erased; tokens repay a rebuild; a dissenter repeats old pages; repairs first; an inquiry that outlasts its suspect's exit; empty cells lend nothing | Each has a case that only its own rule covers |
| The limit was loose | Flight | 1,000 ms in place of 1,200. It measures 727, and 1,151 without the rule |
| The test failed, but printed no figure, which the runner demands | A silent zone is judged whole; streams before copies; level standbys | They print one |
| The patch changed nothing, or the test was the wrong one | A witness that does not; lost packets | Another patch, and another test |
| The next copy makes the same comparison | Comparison of an adopted standby | The mutant was removed. The check is shared with a mutant of safety |
| It was caught again after later changes | More dials for a lossy machine | Nothing |

These three still survive:

- **A guest outlasts its old record.** Without the rule, one run in nine had a needless failover. No script has forced that yet.
- **Stalls.** A verdict's wait for a poll. No pause of a stage or a machine needs it, since witnesses take as long. It is also what most verdicts wait for last, so deleting it may make them quicker. That was not measured.
- **A mean of withheld CPU.** In 16 runs, with 40% to 60% withheld, the machine was left or kept much as without that verdict. The mean itself also lengthens the pause that a machine is allowed.

**The safety mutant "one export"** had needed two patches. Neither safeguard is redundant: one bounds the memory of exports, and the other is the pacing of a thin link, which only happens to skip what was sent. The simulator now reports a second export itself, so the mutant removes the first alone.

## The second whole run

Two thirds of a mutant's build was the simulator's other tests. The runner now names those `_`, which the compiler checks and does not compile. The 14 mutants of epochs and heirs have moved to those of safety, and so into CI.

All of the policy's 403 were run, in three parts as the code moved on. Eleven had survived. None of the rules turned out to be needless.

| Mutant | What catches it now |
| --- | --- |
| Stalls | A gateway that stalls as a stage's pause ends: no eviction in 90 runs, and 12 without the wait. With no such stall the wait is worth about 4 ms, so deleting it would gain no more |
| A mean of withheld CPU | Even stops of 15 ms, for half of the time. All 104 stages leave, and none without the verdict. With uneven stops the machine was left in 18 of 32 runs, against 12 |
| A return takes kept results over; a holder that passed nothing on; an idle holder's permit shrinks | Each has a new script. Later rules had come to cover the old one's case |
| Rebuilds are offered again; another gateway that ends a cut | The script also runs with less memory, or with streams that cannot be sent away |
| A suspect waits for its copies; witnesses are asked again ahead of time | More seeds, since the chosen ones had moved. The first needs its rule in 40 seeds of 500 |
| The queue at an heir | Another test |
| A held export of a spoilt state | Its test had failed, but printed no figure |

**A wrong guess:** that the wait for a poll matters for pauses shorter than a permit. Three sweeps of those, with up to six machines and permits of 1 s, showed no difference at all.
