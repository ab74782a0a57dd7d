# Checking every token of a long run

## The problem

A load tool must check each token against a failure-free run, and that run costs as much as the model.
At the peak, about 29 requests a second bring 33,000 prompt positions and 6,400 tokens. At 4 × 52 µs a
position, that is about 8 cores beside the cluster, or 4 core-hours after a 30-minute run.

## Options

The first three were costed on paper from those figures, and not built.

| Option | Cost at the peak | Why not |
| --- | --- | --- |
| Keep everything and check afterwards, as the referee does | 4 core-hours, and memory that grows with the run | The verdict comes long after the run |
| Check beside the run | 8 cores | It competes with the cluster, and shows up in the waits |
| Draw from 1,000 fixed prompts, and cache their answers | About 6 core-minutes | Only 1,000 lengths, so a trace cannot be replayed as recorded |
| **Cut requests from texts that the model wrote itself** | 170,000 positions, about 35 core-seconds, once | Chosen |

If the model wrote a text, then any front part of it is a prompt whose answer is the rest. One text so
serves every pair of lengths, and a check is one comparison.

The price is shared prefixes. Two generations cut from one text have equal state at equal positions, so a
fault that swapped exactly those two would go unseen. To keep that rare there are 62 texts, in five tiers of equal
cost: 2 as long as the longest request, 4 half as long, and so on. Most requests can draw from 30 or more. The
referee's prompts are random, and cover what is left.

## Which fault a wait belongs to

The referee charges a wait to every fault whose 5 s window it overlaps. With a fault every 5 s and 940 ms
between tokens, that would charge one freeze's wait to the move before it too. `baton chaos` charges each wait
once, to the last fault before the token was due, with 100 ms of margin for tokens that were in a queue.
