# Judging the rule on exposure in seeded runs

The seeded runs had prompts that rebuild in a second, so they passed with no standby at all. The mode `long histories` has conversations and shared prompts of 3 to 14 s, and one loss after another. From the record it works out what each machine's loss would cost, every 50 ms, and allows 4 s. It also allows no wait of 5 s between two tokens.

Its first version failed 30 of 120 seeds. The causes are in the files that name it as their finder.

## What it leaves out

| What | Why |
| --- | --- |
| 8 to 40 s after a loss | Heirs are rebuilding, and copies are being remade. The next fault comes as soon as they are done |
| What a request has found stored, until its first token | [kill-before-held-first-token](bugs/kill-before-held-first-token.md) |
| Short memory | [full-memory-drops-standby](bugs/full-memory-drops-standby.md) |
| The wait for a first token | It also waits for other prompts, so the checker's 5 s failed under load with little lost |

## Still failing

Of 3,500 seeds from 5,000, 6,000 and 8,000, five failed, and one of those has been [mended](bugs/turn-loses-its-save.md). So the mode is not part of a plain `make sim`. Any change of timing draws others.

| Seed | What |
| --- | --- |
| 5328 | 4.001 s at the first of three stages with large logs. Its copy may not pass the last stage's, which stood still for 5 s. A rebuild would have run beside the last stage's own work on the same positions, but the judge looks only one stage ahead |
| 6335 | 7.4 s, just as the 40 s after a loss ran out. Two heirs were still computing a prompt that the lost stage had found stored, and an heir is copied only once it has caught up |
| 8236 | A stream waited 5.06 s. A machine froze while the last copies were still being remade after a drain, with two replicas and large logs. Noticing that took a second |
| 8252 | 11.7 s, just after a peer had won the rebuild of a prompt with no token yet. Not traced further |

Those four pass with today's timing, though none was mended. Of 1,800 seeds from 5,000 and 8,000, three others failed. One was [a drain that dropped the safest copy](bugs/drain-drops-safest-copy.md). In 8542 a stream waited 11.9 s in a run that loses two machines, 23 s apart: it passes now, and was not traced. In 5718 a loss would cost 4.015 s, and in 30952, the only one of 1,200 from 30,000, it would cost 9.7 s. What is left is the known issue `long-histories-wait`: `TestKnownLongHistoriesCanWaitOverFiveSeconds`.

Seed 701 showed [reserves that held up other copies](bugs/reserve-starves-standby.md). Seed 1199 once showed 6.6 s during drains that overlapped, and could not be brought back.
