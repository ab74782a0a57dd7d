# After several kills, accepted copies of a long prompt stall

Partly fixed. **Found by** a model tester.

**How it shows.** 120 copies of a 3 s prompt came over 20 s, and four of six replicas were killed, a second apart. In some runs 5 to 16 accepted copies failed as `stalled`, most with no call at all.

**Cause.** Struck copies are on trial, and trials take turns with other work. Each call of a trial makes a copy to its standby due, which took a few milliseconds, and counted as the other work's turn. So prompts got none.

**Fix.** While there are trials, a prompt that has waited out its share of the time goes before a copy. In 24 simulated runs, 119 stalls became 2.

**Test.** `TestPromptsGetATurnAmongTrialsAndTheirCopies`.

**Cost.** Trials and their copies can lose a fifth of the engine's time.

**Still open,** as `kills-stall-crowd-of-copies`: `TestACrowdOfCopiesOutlivesFourKills`. With a prompt of 6 s, 306 stalls in 12 runs became 156. Most of those have no route when they fail, which was not traced further.

**Wrong guesses.** That prompts waited behind rebuilds: a slice ahead of those after 10 s only halved the stalls. And that struck copies pile up on one holder: spreading them left as many runs with stalls.
