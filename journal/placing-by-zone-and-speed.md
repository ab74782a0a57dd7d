# Placing by zone and by speed

Figures are from the simulator unless they say "real".

## Replicas of stages that fail together

**The problem.** A replica was the stages that shared a number, and a stage takes the first free one. So most streams crossed most zones: a zone's freeze stalled 77 of 90. It now stalls 32. With real processes, a lost zone moved 11 of 30.

**Options.** Only the last was built.

- *Choose names by host and zone.* Stages that start together would race, and it would not help names that operators give.
- *Route each stage of each request by itself.* That gives up the full batches between fixed pairs of holders.
- *Pair the holders of a zone in the order of their names.* Every gateway would agree, but one lost process would shift all later pairs, and their streams would move.
- *Trade seats* (`placement/seats.go`, 120 lines). Where a machine or else a zone has every stage, they swap into the replica of their first stage. Seats outlast holders, so a loss and a restart move nobody else. Gateways that saw different histories may pair holders differently within a machine or a zone. What that costs was not measured.

`zone-loss` at full scale, one seed. Each cell is the worst extra wait and the p99 of first tokens, in ms.

| Replicas by | Power loss | Cut | Short of CPU | Drain | Kill | Handovers |
| --- | --- | --- | --- | --- | --- | --: |
| Name (before) | 1,111; 2,423 | 1,082; 1,312 | 524; 2,976 | 117; 2,191 | 1,147; 842 | 10,384 |
| Zone only | 1,129; 1,602 | 925; 1,313 | 486; 2,109 | 160; 1,033 | 826; 920 | 4,098 |
| Any machine, then zone | 896; 1,147 | 897; 988 | 682; 2,380 | 134; 743 | 789; 799 | 4,642 |

**Not on one core.** I first gathered the stages of any machine (7d695bd). Where they share one core, a prompt no longer has several cores work on it, and it holds up that machine's streams for longer. `machines-wire` is such a fleet:

| | Steps a second | Extra wait, p50 | p99 | First token, p99 |
| --- | --- | --- | --- | --- |
| Simulated, by name | 78,255 | 9.5 | 42 | 543 |
| Simulated, by machine | 77,458 | 6.1 | 50 | 687 |
| Real and shortened, by name | 78,199; 77,908 | 9.0; 9.2 | 43; 48 | 2,373; 2,288 |
| Real and shortened, by machine | 74,652; 75,766; 74,772 | 7.7; 6.9; 7.5 | 71; 65; 69 | 842; 856; 927 |

A third real run by name passed its time limit. The rows by machine also have the speeds below. So a machine's stages are gathered only if it has a core for each stage of a replica. Smaller machines are gathered by zone, which makes `zone-loss` about the row "Zone only". That last version has had no timed real run.

**A surprise.** Two tests of thin cables failed, because their streams no longer crossed any. Many others would have passed with less to prove. `Fleet.ByName` keeps them as they were.

## Speed

A holder's load is now its generations divided by its speed. That is its time for the stage's average call, against its peers', over about 5 s. Within a fifth of the mean it counts as equal, so that noise does not steer.

Two replicas gave 15,612 tokens in 10 s, nine in ten within 36 ms of the usual wait. A third that was four times slower made that 13,948 and 106 ms, and with speeds 15,319 and 37 ms. So a slow machine now does little harm, but it adds nothing while the others have room. With real processes, the p90 of a request went from 3,234 ms to 2,924 ms when it joined.

Three real pairs of shortened runs on equal engines, before and after all of this entry, gave these medians in steps a second: `chat` 11,885 and 11,853, `device` 32,407 and 32,665, `overload` 11,910 and 11,554. Runs of one version differed by up to 17%.

## Scans

`BenchmarkLook` is 20 ms of one gateway among 2,000 holders. These are single runs on a busy host, in µs.

| Beside the survey | Before | After |
| --- | --: | --: |
| 2 routes | 1,072 | 238 and 610 |
| 50 routes | 20,242 | 1,015 |
| 50 reviews of a crowded home | 1,144 | 138 |

The lightest replica is looked for once after each survey. Routing keeps a lower bound of each home's score, and asks about admission only where that could win. It still passes over one number for each replica, and the totals for admission are a new pass over all holders, at most every 50 ms. Both columns include that.

I first kept the bounds until the next survey, though reports lower them. That changed some choices, and one of 24 drains on a limited cable then cost 130 ms, against at most 82 before. The bounds now follow reports. Why that one drain was slow was not traced.
