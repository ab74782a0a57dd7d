# Judging the rule on exposure in seeded runs

The seeded runs had prompts that rebuild in a second, so they passed with no standby at all. The mode `long histories` has conversations and shared prompts of 3 to 14 s, and one loss after another. From the record it works out what each machine's loss would cost, every 50 ms, and allows 4 s. It also allows no wait of 5 s between two tokens.

Its first version failed 30 of 120 seeds. The causes are in the files that name it as their finder.

## What it leaves out

| What | Why |
| --- | --- |
| 8 to 40 s after a loss | Heirs are rebuilding, and copies are being remade. The next fault comes as soon as they are done |
| What a request has found stored, until its first token | [kill-before-held-first-token](bug-kill-before-held-first-token.md) |
| Short memory | [full-memory-drops-standby](bug-full-memory-drops-standby.md) |
| The wait for a first token | It also waits for other prompts, so the checker's 5 s failed under load with little lost |

## Still failing

In the last run of seeds 0 to 1,499, three failed, and one of those has been mended. So the mode is not part of a plain `make sim`. Any change of timing draws others. In both that are left a loss would have cost too much, and no stream waited.

| Seed | What |
| --- | --- |
| 701 | 4.004 s, against the 4 s allowed, at a draining holder whose reserves had begun again after a second drain. Not traced further |
| 1199 | 6.6 s, during drains that overlapped. Not traced |
