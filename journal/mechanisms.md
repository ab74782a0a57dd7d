# What each mechanism gains by itself

A policy that nobody can show to help is only code to maintain. So each has a mutant that takes it away, and a test in the simulator that must then fail.

    go test ./internal/verify/sim -v -run 'TestMutantsOfThePolicy' -args -mutants -seed 2

That prints the figures without each mechanism. The test that the mutant names prints them with it. All times are simulated. A range covers seeds 1 to 3; a single figure is from a script, which has one seed.

The replays are small: 240 to 260 streams on 24 stage processes and six cores, a quarter to 60% busy, with a token every 100 ms. Their waits are the worst beyond those 100 ms. A script's wait is the whole time between two tokens.

| Mechanism | Event | Worst wait with it | Without | What else changes without it |
| --- | --- | --: | --: | --- |
| Self-doubt | A gateway hears 2 machines of 8 for 600 ms | 896 ms | 1,044 ms | 323 failovers and 172 steps redone, against none |
| Slow verdict | A machine loses 90% of its core | 140-200 ms | 140-200 ms | Worst first token 3.8-5.7 s, against 0.9-2.8 s |
| Dead links | A machine is cut from other stages for 5 s | 341-484 ms | 5,723-6,202 ms | First tokens wait as long |
| Lease loss | A machine is cut from the directory | 27-33 ms | 140-231 ms | 79-87 failovers, against none |
| Broken engine | One engine fails a fifth of its calls | 151 ms | 620 ms | 220 failovers against 6, and the stage never exits |
| Budget | One machine of three dies; an export takes 12 ms | 697-1,045 ms | 920-926 ms | Worst first token 1.8-2.3 s, against 0.8-1.0 s |
| Placement across machines | One machine of three dies; replicas span machines | 81-134 ms | 1,215-1,359 ms | |
| Standbys | The same | 81-134 ms | 3,165-3,794 ms | |
| Spread drain | A machine drains | 20 ms | 23 ms | All 386 moves come in the first second, against 80. The gain is on [real machines](large-losses.md#drains) |
| Flight | A machine is cut from the directory; an export takes 5 ms | 39 ms | 175 ms | 15 failovers, against none |
| Repairs first | Two machines of six lose power | 1,472 ms | 1,387 ms | Five times as much is copied meanwhile. The gain is with [real processes](large-losses.md#on-one-host) |
| Homecoming | Four stages restart on a busy fleet | | | 9 stages come home, against 279 |
| Grace | Every machine loses 2% of its packets for 2 minutes | 337 ms | 924 ms | 159 failovers, against none |
| Slow start | A machine joins | 34-38 ms | 46-52 ms | 21-32 handovers, against none; first tokens are the same |
| Admission | 10 times the load, short of CPU for tokens | 98-129 ms | 344-662 ms | First token p99 13 s against 0.5 s; a third fewer complete |
| | 10 times, short of CPU for prompts | 18-58 ms | 16-20 ms | First token p99 13 s, against 2.4-4.3 s |
| | 10 times, short of memory | 127-182 ms | 7,653-11,609 ms | 0-4 requests complete, against 161-171 |
| Shares | One key sends 25 times as much as another | 28 ms | 28 ms | The modest key gets 6 of 28 requests served, against all |
| Poison trials | A request makes its engine exit | 584 ms | 14,926 ms | 103 processes are lost, against 3 |

## Where the gain is small

**The budget** shows only where copies are dear. With exports of 3 ms, a drain or a kill cost the same without it, within the spread of seeds. With 2 KiB of state a position on twelve replicas, a drain's worst wait was 65-75 ms against 91-92 ms.

**Slow start** saves handovers and about 13 ms. In a cluster of six machines a newcomer is a seventh of the whole, so it is not swamped either way. Since holders tell idle gateways of a rising load, it saves no handovers, and its gain is in the worst first token: 680-764 ms, against 935-1,101 ms. The table's other figures are from before that change.

**The slow verdict** does nothing for the worst wait between tokens, which comes before any verdict. It keeps prompts off the slow machine.

## What the tests found

**Rebalancing in an overload.** Most admitted requests borrowed a stage, and each then moved home: 126 handovers for 139 requests. Every step of a handover waited for a slice of prompts, so the p99 between tokens at twice capacity was 122 ms, against 64 ms with no admission at all. Moving nothing to a holder where prompts queue brought it to 66 ms.

**The start of a flood** overshoots the limit on waiting prompts by more than a modest key's leeway. That key was refused five times in a row, from 3 to 4 s after the flood began, and never again. The test judges the flood's second half.

**The sweep** passes with seeds 1 and 2. With seed 3, the first token's p99 was 4.3 s at ten times the load, where the test allows 4 s. And with memory short, the p99 between tokens rose from 60 ms at capacity to 93-126 ms, where it allows half as much again.
