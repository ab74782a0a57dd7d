# After several kills, accepted copies of a long prompt stall

Open. **Found by** a model tester.

**How it shows.** 120 copies of a 3 s prompt came over 20 s, and four of six replicas were killed, a second apart. In some runs 5 to 16 accepted copies failed as `stalled`, most with no call at all.

**Cause.** In the simulator, all that stalled had a route. Most had computed nothing, and the rest were on trial, and had yet to get back to where they were. A holder always puts rebuilds ahead of prompts, and here rebuilds of 3 s come by the dozen.

**Test.** `TestACrowdOfCopiesOutlivesFourKills`, which is expected to fail.

**What was tried.** A slice for the next prompt, ahead of trials and rebuilds, once it has waited 10 s. In 24 simulated runs, 77 stalls became 29, and no run got worse. It was left out: it ends only part of the fault, and puts prompts ahead of rebuilds that streams wait for, which was not measured under overload. A next try could pass only rebuilds that no stream waits for, and look at the prompt that has waited longest.

**Wrong guesses.** That the copies waited behind a trial with no route. And that struck copies pile up on one holder: spreading them left as many runs with stalls.
