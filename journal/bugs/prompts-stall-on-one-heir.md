# Prompts stalled on one heir, beside idle peers

**Found by** a model developer, in a sweep of the simulator: 61 long prompts, and about a kill a second for 20 s.

**How it showed.** Requests failed as `stalled` up to 20 s after the last kill, with every replica back. One holder computed, and five were idle.

**Cause.** For a moment few replicas were left, and one became the heir of most prompts. A prompt makes no progress until it is back where it was, and their rebuilds took turns for over 30 s. Streams in such a queue are rebuilt on an idle peer too, but prompts were left out of that, and nothing else moves them.

**Fix.** A prompt that has waited 5 s for its rebuild gets a second one, on a peer with less than half of its holder's backlog. The first to finish goes on.

**Test.** `TestPromptsLeaveACrowdedHeirForPeersThatAreBack`.

| Runs with a stalled request | Before | After |
| --- | --: | --: |
| 160 runs, 6 replicas, prompts of 1,500 positions | 26 | 0 |
| 400 runs, 4 to 10 replicas, 100 to 3,000 positions | 69 | 3 |
| The same, with copies of one prompt | 66 | 26 |

The figures of the last two rows include [the changes to strikes](chance-adds-up.md).

**Cost.** The rebuild that loses is thrown away.

**What is left.** In the five remaining runs that were looked at, every replica of the stage had work. A prompt that is on trial gets no second rebuild, since a bad one would end two engines at once.
