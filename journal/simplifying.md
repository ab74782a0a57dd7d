# Looking for mechanisms to delete

The goal was half of the release's 198 constants in policy, owner, holder and store, and fewer lines in
`internal/policy` and `internal/protocol`. It was missed. Nearly every mechanism that was switched off cost users something.

| | Release | Before this search | After it |
| --- | --: | --: | --: |
| Constants | 198 | 184 | 161 |
| Bare numbers | 165 | 163 | 148 |
| Lines | 12,601 | 13,622 | 13,693 |

The search removed 14 constants. The last column also has the new detection and other changes that arrived meanwhile.

Each mechanism was switched off and judged by the simulator's tests and by replays at `-scale 0.25`. Replays of `machines-planned` and
`machines-lost` also had `-shrink 4`, and were cut short. The rows below are from different commits, so compare only within a row.
All times are simulated, and none of this ran on real machines.

## What went

| Change | Evidence |
| --- | --- |
| The floor on the cost of a borrowed stage | `overload`, six seeds: a first token's p99 of 3.06 s with it and 3.08 s without. `dense` is the same |
| Five guessed costs of a byte became three | One each for a move, for a move into fresh memory, and for paging. Counting fresh memory everywhere [halved `wide`](policy.md#wrong-guesses), and without the third a paging test fails |
| The cap on credit for stored turns | It was a billion positions |
| Ten constants that repeated another | No value changed, except that the table of refusals is four times as large |

## What stayed

A figure for several seeds is their mean.

| Mechanism | Measure | With it | Without | Mutant |
| --- | --- | --: | --: | --- |
| Backlog of the whole machine | Worst first token when a machine joins, 12 seeds | 1.05 s | 1.29 s | Yes |
| Patience of long prompts | Long prompts served | 6 of 6 | 2 of 17 tries | Yes |
| Prompts in order in an overload | First token's p99 in `saturated`, 2 seeds | 1.3 s | 2.0 s | Yes |
| Standing queue | First token's p99 at ten times the load, 1 seed | 1.3 s | 4.1 s | Yes |
| Measured pace of prompts | The same | 1.3 s | 1.7 s | |
| Pace predicted from streams | First token's p99 in `saturated`, 3 seeds | 1.3 s | 1.5 s | |
| News of a burst | Worst lateness of a first token in a burst, 1 seed | 2.3 s | 2.7 s | |
| Limit on passing a long prompt | A long prompt's worst lateness in an overload, 1 seed | 1.8 s | 2.5 s | |
| Unseen load | Permits a second in `machines-planned`, 2 seeds | 3,000 | 4,500 | |
| Unseen load, guest cost and the machine's backlog together | The same | 3,000 | 9,500 | |
| Unseen load by a holder's size, and not a fixed 8 | First token's p99 in `dense`, 4 seeds; preferences were merged too | 680 ms | 790 ms | |
| Tokens make way for repairs | Worst extra wait when a third is cut off, 3 seeds | 2.8 s | 2.8 s | |
| | Worst extra wait in `long-context`, 2 seeds | 88 ms | 153 ms | |
| Eight tokens to a batch at least, and not four | Frames a second in `straggler`, 2 seeds | 5,400 | 6,400 | |

The slow start, rebalancing and the credit for stored turns are documented behaviour, so they stayed. Without the credit the
replays were the same, so its gain would have to show on a real disk.

## Two deletions that were taken back

**One preference in place of three.** The preferences for near holders and for a gateway's own became 0.15 each, and the guest cost went.
`chat`, `device` and `machines-planned` were the same. But the cut in `machines-lost` cost 2.9 s against 2.6 s, and
the mean wait of `TestCopiesLeaveTheCableToTokens` rose from 119 to 136 ms. With those routes a bad request also ended five
processes in `TestBadRequestEndsAtMostFourProcesses`. In the trace, a resume and the generation that it replaced
each failed over to a different holder, so two copies of the request ran at once.

**The lateness of waiting prompts,** which sorts them for each report. `overload` and `saturated` were within 5% without it, on eight seeds.
But `TestNewStandbysDoNotHoldUpRepairs` failed. Its wait on five seeds was 0.9 to 2.4 s, and 0.8 to 2.2 s with the mechanism,
against a limit of 1.5 s. So this is the best candidate left, once that wait is steady.

## Found on the way

At `-scale 0.25`, a kill in `dense` stalls a stream for over 10 s on three seeds of eight, and one request failed. The release stalls for 14 s on one
seed of four. A stage's memory then holds about 20 generations. At full scale, with `-shrink 4` and the merged preferences, three seeds gave 0.2, 0.4 and 3.9 s.
