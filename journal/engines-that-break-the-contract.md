# Refusing an engine whose state cannot be moved

**The problem.** A model tester served an engine with recurrent state, whose export gave the latest value for every position. `baton modeltest` rejected it in a second, but `baton up` served it. A request that shared a system prompt with an earlier one then got other tokens than it got alone, with HTTP 200. Checksums compare a rebuilt stage with the lost one, but nothing compares what is computed from imported state. Peers agree with each other, since all have the same fault.

## The check at a stage's start

| Option | Result |
| --- | --- |
| Run `modeltest` at each start | Not built. It loads every stage twice, and computes thousands of positions |
| Check that exported bytes do not change later | Not built. It misses an engine with `state_bytes=0`, and one whose import is wrong |
| Compare outputs after a move with those after none | Chosen. A sound engine computes 60 positions more |

One move has every difficulty at once: two pieces, later positions, another prompt length and other sampling. Only if it differs is each tried alone, to name the cause.

A refusal stops a fleet, so the check must not be wrong:

- Both sides use calls of the same shape. An engine that rounds by batch size passes.
- A difference counts only if both sides repeat. An engine that never repeats is left to the comparison with its peers.
- An inexact engine may round what it exports. So a late export is compared with an early one, and not with no move at all.
- An export that fails is only logged. Requests then go on by rebuilds, with right tokens.

**What went wrong.** The check first sampled at temperature 1, so that the last stage's tokens would show more, and gave two generations one seed. Engines that record their steps took those for requests, and for steps that ran twice. One that marks its outputs with the time was refused. Made-up input now has no temperature, as before, and generations share a seed only once their results have differed.

**Limits.** The last stage shows only its 12 likeliest tokens, so a small error there can pass. State that points into the process's own memory passes too. An engine that gets no made-up input is not checked.

## Engines with no export

`Spec.NoExport` reuses the pin that a request gets when its transfers have crashed engines, and gives its prompts no names.

**Wrong guess:** that the pin was enough. With the flag set in all of the simulator's seeds, 36 of 400 still moved state, since the pin is policy and the simulator has a policy that acts at random. The owner now refuses a copy by itself. 4,000 such seeds then passed, with a worst wait of 0.8 s beside a healthy peer. Their contexts are short. A long one takes as long to rebuild as its prompt did.

## modeltest

It passed two llama.cpp engines that were inexact. One changed its attention kernel at 64 rows, and the longest chunk was 37. The other added in the order of cache cells, and no generation ever closed beside a running one. There is now one generation of 600 positions, and generations that come and go. Making all generations that long would have cost seven times as much.
