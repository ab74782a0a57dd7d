# A conviction repeated steps at the sound stages before it

**Found by** a model reviewer, who read the exception in the guarantees.

**How it showed.** A stream had used a machine that was then shut out, but had no token from it. It started again at every stage, so a first stage ran 5,959 steps for 3,919 positions.

**Cause.** A generation did not know at which stage each of its makers had worked.

**Fix.** Only what can be wrong is computed again. That stage and the later ones are recalled, and no token is taken from them meanwhile. Once all are fenced, they are given up with their copies, and rebuilt from the log before them.

**Test.** `TestAConvictionRepeatsNoStepAtEarlierStages`.

**Wrong guesses.** They were first given up at once. A sound later stage then still had its permit, and ran a step beside its heir. And a stage reported such state as unreadable, which is no ground for running a step again. It now gives the true cause.

**Prompts that began from state.** These still started again at every stage, for fear that a later stage's stored state rested on the same machine. Now the spoilt stages alone are rebuilt, and use no stored state. Without that second half the answers were right, but in 13 of 120 runs with a wrong cached prefix an heir found one, and every stage started again. The test is `TestAConvictionRepeatsNoEarlierStepOfAPromptThatBeganFromState`. Such a stream gets no help from the cache in a later failover.

**What is left.** A stream still starts again at every stage if it is being preempted, or if only its cursor names the machine, and so not the stage.
