# Judging the rule on exposure in seeded runs

The seeded runs had prompts that rebuild in a second, so they passed with no standby at all. The mode `long histories` has conversations and shared prompts of 3 to 14 s, and one loss after another. From the record it works out what each machine's loss would cost, every 50 ms, and allows 4 s. It also allows no wait of 5 s between two tokens.

Its first version failed 30 of 120 seeds. The causes are in the files that name it as their finder.

## What it leaves out

| What | Why |
| --- | --- |
| 8 to 40 s after a loss | Copies are being remade. The next fault comes as soon as they are |
| What a request has found stored, until its first token | [kill-before-held-first-token](bug-kill-before-held-first-token.md) |
| Short memory | [full-memory-drops-standby](bug-full-memory-drops-standby.md) |
| The wait for a first token | It also waits for other prompts, so the checker's 5 s failed under load with little lost |

## Still failing

4 of seeds 0 to 1,499 fail, so the mode is not part of a plain `make sim`. Any change of timing draws others.

| Seeds | What |
| --- | --- |
| 368, 701 | [catching-up-prompt-stalls](bug-catching-up-prompt-stalls.md), which has since been fixed |
| 758 | A loss would have cost 4.05 s, against the 4 s allowed. Not traced |
