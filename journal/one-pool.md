# One pool for all stages

**The problem.** `baton stage` had to be told its stage, so an operator had to know which was slow, and run a group of processes for each.

## Choosing together

An engine may take minutes to load, and a stage claims its name only then. So processes that start together cannot see each other's names, and would all take the same stage.

| Way | Why not, by argument |
| --- | --- |
| Ask a gateway | A pool may start before any gateway, and a gateway that dies forgets what it gave out |
| Stand in [the line for names](standing-in-line.md) | It says how many are ahead, and not their zones. Both processes of a cheap stage could land in one |
| Choose one at a time | A crowd's start grows with its size |
| **A ticket in the directory, with the zone** | Each newcomer lists the directory, as a stage with no settings already does. Crowds of over 70 are untested |

Every newcomer works out the choices of the tickets before its own, as they will themselves, and then makes its own. Missing stages and peers are dealt first. The rest go to the stage with the fewest processes for its cost, which is D'Hondt's rule, and gives the slowest stage the most that it can have.

The cost is the gateways' *load* once that fills one process. Below that their estimates are poor, so it is the engines' warm-ups. Those are known only once each stage has loaded somewhere, so the rest of a new pool waits for that.

**What failed.** At first a newcomer chose at once. With arrivals spread over a second in two or three zones, 14 processes missed the goal on 14 of 60 seeds, mostly as 2, 2, 7 and 3. A stage got its peer in the same zone, and a later process then had to give it one in another. Now only a stage that nobody runs is taken at once, and other choices wait a second for the crowd. Zones that come later than that still cost a cheap stage a third process, which `baton spare` then names.

## Using an uneven stage

The right counts were not enough. With 2, 2, 8 and 2, the eight ran 17, 15, 7, 3, 0, 3, 8 and 11 streams. A route's score is a mean over its stages, in units of the fleet's usual load. So a difference of several streams at the wide stage weighed less than the gateway's lean towards its own part of the ring. A generation now counts for as many times more as its stage is wider than most.

These are single runs of 15 s with real processes, on an engine that sleeps 1, 1, 4 and 1 ms for a position. The host withheld 1 to 5% of the CPU.

| Processes | Tokens/s, 64 clients | 96 clients | Streams at stage 2, with 96 |
| --- | --: | --: | --- |
| 2, 2, 8, 2, before that change | | 959; 948 | 0 to 17 |
| 2, 2, 8, 2, by hand | 1,118 | 1,095 | 6 to 12 |
| A pool of 14, which chose the same. With 4e017b94's weaker lean | 1,086 | 1,092 | 6 to 13 |
| 3, 3, 5, 3 | 939 | 1,043 | 17 to 20 |
| 4, 4, 4, 4, which is 16 | 645 | 718 | 20 to 27 |

Leaning less on the ring gained nothing, and was taken out again. The two whole replicas still get a few more streams at stage 2, probably because borrowing a stage has a price in the score.

The engines could do 2,000. A stream waits for a whole batch at each stage, and admission gives the cheap stages 32 streams each, so with 96 clients a third are refused. Neither was looked into.
