# Fresh seeds on the changes since ea9b975e

The last release [failed 30 of 311,100](checks-after-95bd87c2.md#fresh-seeds). To replay a seed, use `make sim SEED=n`, with the mode if one is named. Seeds shift as the code changes.

## On f102f053, the final code

Four of 60,000 failed, and none gave a wrong token. In 200101188, 200124842 and 201224594 a step ran again. In 200105653 a stream stalled.

## On 298d1883

Five of 83,500 failed. 60,000 ran from 90000000, and the rest by mode from 91100000.

| Seed | Cause |
| --- | --- |
| 90034630 | No fault of the product. The simulator's window of one byte makes grants of two bytes, which used up its limit of events |
| `prefixes` 91701969 | Known: a bad request in a shared prefix fails its bystanders |
| `juries` 91302540 | A false alarm of the audit, [since mended](results-of-an-old-epoch.md) |
| `tickets` 91801918 | New, and now a known issue: [`two-retries-run-in-two-cells`](bugs/two-retries-run-in-two-cells.md) |
| `drafts` 91600424 | A false alarm of the simulator's engine, [since mended](several-tokens-a-pass.md) |
