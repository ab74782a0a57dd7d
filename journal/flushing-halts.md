# Ending a drain whose time is up

## The problem

A stage whose `--drain-timeout` has passed must leave without losing a result. An output is not safe once the next stage has it, because that stage may be leaving too.

Stages used to settle this among themselves, with three messages and a limit of 5 s. A reader that lacked the time stopped early, and its source then waited for the reader's heir. Whatever was unused after 5 s was computed again. That was the known issue `timed-out-drains-repeat-steps`.

With no peer it was worse than had been thought. A stage whose time was up used its inputs and left. That made a token, and an earlier stage whose time was not yet up stepped on it. Nobody was left to read that output.

## The rule

A stage now only says in its reports that it is halting. The gateway already sees each position that leaves the last stage, so it knows without asking when an output has been used.

- Stages that leave hand a generation back in the order of the pipeline.
- Each is let go, or replaced, once all that it computed has come out of the last stage.
- A halting stage goes on for up to 2.5 s behind an earlier one that is still draining, since that one's time may be up next.

There is no limit of 5 s any more. Leaving at a fixed time loses as much as being killed at that time, so the supervisor's kill is the hard limit. A call in flight is waited for as at any other time, for up to 23 s. The stage cannot wait for ever: a generation that makes no progress ends after 30 s, and so does the wait of a stage that has no lease.

## What was measured

These are simulated runs with 2 to 4 stages, calls of 10 to 600 ms, and timeouts up to 1 s apart. A run counts if any position was computed again before a stage had used it.

| Shape | Runs | Runs that redid work, before | After | Longest stay, before | After | Longest wait for a token, before | After |
| --- | --: | --: | --: | --: | --: | --: | --: |
| Long prompts, large activations, 600 ms calls | 18 | 18 | 0 | 5.1 s | 8.1 s | 4.9 s | 4.2 s |
| Some stages of one replica, with peers | 600 | 0 | 0 | 2.9 s | 4.2 s | 3.6 s | 3.5 s |
| Some stages of the only replica | 600 | 189 | 0 | 6.1 s | 6.3 s | 14.0 s | 10.4 s |

In the last shape the wait includes the time with no replica.

The change deleted three kinds of message and added one. Outside the tests, it deleted 175 lines and added 136.

## What did not work

The first form handed every generation over abruptly, as the old one did. That redid no step, but the longest wait rose from 4.9 s to 8.5 s. The last stage's copy lacked the 440 newest positions, and every earlier heir had to recompute them. The stage is still there anyway, so the gateway now waits for the tail of a copy that has once caught up.

A binding could always use the inputs of a replaced source before it hands back. That would save two conditions. It was not built, because a slow machine would then keep a prompt for a whole window of inputs.

## A token at the gateway is not yet at the client

A stage with no peer left as soon as it was flushed. If the client's connection had just broken, its resume found no results, and up to 4 steps ran again in the test's scripts. That was `halt-and-resume-redo-step`.

A halt already stayed 5 s for a stream that was known to be cut. It now also stays that long after the flush of one whose client can resume, unless an heir takes over first. No step runs again, and the simulator no longer excuses such runs. The cost is up to 5 s more of outage, if the only replica's successor starts only once it has left. A client that resumes after that still has the tokens that it missed computed again, like any late resume.

Keeping only the last stage, which has the tokens, was tried first. The earlier stages then repeated 1 or 2 steps. Staying for a stream that had no token yet failed seed 3530: that needless wait and a hung call of 23 s used up its 30 s. One that has tokens can still fail so.

## What is left

The wait for a resume fixed only part of `halt-and-resume-redo-step`. In seed 31034562 the drains of both replicas timed out. The first was unbound, with its results, because the second was its heir. That one handed back before it had rebuilt anything, and left. A resume that had missed a token then ran its step again. A fix must keep a replaced binding's results until its heir has rebuilt them. That touches every handover, and was not built. The seed still fails.

If a stage with no peer leaves more than 2.5 s before an earlier one, the earlier one stays until the later one has an heir or the streams have failed.

A halt does not wait for a gateway that has been silent for 7 s.

## A rule that went later

A halting stage used to stay until it was flushed even if it had an heir. Once readers [answered a seal only after using its inputs](bugs/paused-slice-runs-on.md), that rule's mutant was no longer caught. Nor was an output wasted without it in 960 more scripted runs, with two or three stages that drained or halted in turn. So it was deleted. The wait for an earlier source's outputs now matters only if that source was killed, and its test kills one.
