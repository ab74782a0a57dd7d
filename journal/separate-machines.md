# The rebuilt policy on separate machines

The aim was the events of `machines-planned`, `machines-lost` and `machines-gray` on 25 separate machines, within twice those files' goals, and then 1,000 stages on 100. **It was missed.** Four of eleven events met their goal when packed, and one when spread. Cutting off a third of the machines broke the 5 s promise in both layouts, and still did at 769f9d6, the last commit measured. No token was wrong.

The cause was found later, and is not the one guessed at below: see [large losses](large-losses.md).

## Method

| Part | Machines |
| --- | --- |
| 200 stages | 25 of 2 cores, with 8 each, and 2 spares |
| 12 gateways | 4 of 8 cores |
| 3 directory members, at b6fd3e8 throughout | 3 of 2 cores |
| 4 load generators, each using every gateway | 2 of 8 cores |

They are virtual machines (AMD EPYC on the one checked), whose processors may differ by a factor of two. Their network is tunnelled through the same cores, so a packet costs much more CPU than on a real one. Fresh memory is slow too: 300 MiB took 0.8 to 1.1 s to fill, against 0.2 s when just freed.

*Packed* gives a machine two whole replicas. *Spread* puts a replica's stages on four machines; only the two spares bring whole replicas.

Nodes had a key, `--audit` and the files' model flags. The load was `baton bench --scripted` with the files' lengths and 8,336 streams, which is their 42 for each stage. It was patched to write each second's longest wait and first tokens. Three things differ from the files: gateways got even shares; a core had 4 stages and not 12; and `--keep-turns 0` kept the scripts' shared prefixes from being reused.

One run of 236 s for each layout held all the events, 14 to 20 s apart, after a ramp of 20 s and 10 s more to warm up. So an event inherits what earlier ones left behind. Its figure is the worst extra wait of any stream until the next event. A power loss is a cut followed by a power cut, and the audit records were on a disk that it spared. Every run was made once.

## The events, at c2739bf

Times are in ms, and misses are bold.

| Event | Goal | Packed: worst extra wait | First token, p99 | Spread: worst extra wait | First token, p99 |
| --- | --: | --: | --: | --: | --: |
| No fault, for 20 s | | 234 | 254 | 161 | 289 |
| A machine drains | 200 | **300** | 321 | **358** | 436 |
| One joins | 200; first token 800 | 125 | 271 | **256** | 314 |
| Two drain | 200 | **938** | 803 | **937** | 817 |
| Two join | 200; first token 800 | **430** | 690 | **283** | 525 |
| One's processes die, and return after 8 s | 300 | **825** | 834 | **522** | 736 |
| One loses power for 8 s | 600 | **636** | 857 | **1,544** | 2,338 |
| One freezes for 5 s | 600 | 513 | 610 | **995** | 1,058 |
| One is cut from other stages for 6 s | 1,000 | 410 | 497 | **2,217** | 1,732 |
| One is cut from the directory for 6 s | 300 | **861** | 416 | **945** | 1,275 |
| One loses 10% of its packets for 6 s | 1,000 | 475 | 895 | 974 | 1,181 |
| 8 of 25 are cut off for 10 s | 4,000 | **29,079** | 24,194 | **29,148** | 29,220 |

First tokens are judged here only for joins. With no fault, the packed run gave 88,500 tokens a second and the spread run 82,100. The packed run stayed above 79,000 until the last event, and its baseline alone misses 200 ms. The spread run fell to between 48,000 and 57,000 from the power loss on, so its later events met a cluster that had not recovered.

The last event caused 2,946 waits of over 5 s when packed and 8,714 when spread. 6 and 3,472 requests failed as stalled, and 0 and 8 were refused. All 17.2 and 13.2 million tokens were checked.

`baton audit --tolerance 120ms` found no broken promise in the 256 and 202 million events. It had no list of faults, so **it did not check the 5 s promise**, which the clients' figures show was broken. It counted 38,303 and 39,589 redone steps, and up to 3 and 8 wasted hops for one step, against an aim of one.

## Why the cut of a third collapses

The cut machines are found and left as they should be. Then, in the packed run, some survivors had no idle CPU while others were half idle. Gateways blamed survivors with "its peers cannot reach it", though those were all on one side of the cut. Their work was then rebuilt elsewhere, and the full CPUs moved from machine to machine. One stream's log line shows seven such moves. In three gateways' lines for slow requests, 318 moves were for a dead link and 66 for a stage that had stopped answering. Routes scattered until each machine had about 1,780 connections, and nothing had recovered 18 s after the heal.

To test that, the packed cut was repeated with `ackAllowance` at 5 s in place of 100 ms, which all but turns off reports of dead links. The worst wait was 4,461 ms, no request failed, and throughput was back at 73,000 tokens a second within 15 s of the heal. Nine streams resumed, which was not traced. That run had no earlier events, so it is not an exact control. It is no fix either, since a real cut between stages would then last 5 s.

769f9d6 doubts dead links for a while after several machines are lost. These runs had the cut alone, 35 s into 60 s of load, and were not audited:

| Commit | Layout | Worst extra wait before the cut, ms | From the cut on | Waits over 5 s | Failed requests |
| --- | --- | --: | --: | --: | --: |
| c2739bf, `ackAllowance` 5 s | Packed | 268 | **4,461** | 0 | 0 |
| 769f9d6 | Packed | 170 | **7,754** | 133 | 0 |
| 769f9d6 | Spread | 320, and 1,584 just after the ramp | **29,128** | 8,399 | 1,855 |
| 24fc50b | Spread | 196 | **24,353** | 3,757 | 0 |

So the release breaks the promise here too, but the new policy does worse when spread. In the 5 s after that cut, one generator got 250 tokens a second, against 4,264 from the release. That stall was not traced, and may have another cause than the packed one.

What to try next: trace the spread cut, call a link dead only if nothing at all arrives from the other machine, and spread orphans more evenly.

## With no fault

The same loop at first needed no fault. These runs are packed, with ramps of 15 to 25 s, and cover 11 to 104 s after the ramp. Changed constants were patched in.

| Commit | Change | Tokens a second | Worst extra wait, ms |
| --- | --- | --: | --: |
| 24fc50b | | 91,800 | 179 |
| b6fd3e8 | | about 23,000 | 10,093 |
| 87fe8d9 | `--standby never`; 6 stages had not started | 88,900 | 266 |
| | `--store memory` | about 25,000 | 5,403 |
| | `maxPartners` 3 | 18,000 | 22,084 |
| | `nearPreference` 2, `freeBacklog` 500 ms | 22,300 | 15,553 |
| | Both of those | 28,500 | 11,111 |
| | `ackAllowance` 900 ms, `slowMargin` 200 ms | 73,300 | 717 |
| 5964aa1 | | 76,800 | 1,074 |
| e676c71 | | 77,900 | 825 |
| | `nearPreference` 2, `borrowCost` 3 | 83,700 | 584 |
| | And `slowMargin` 60 ms | 84,400 | 624 |
| | And `loadBudget` 5 s | 85,100 | 331 |
| c2739bf | | 88,500 | 234 |

The figures marked "about" come from the progress lines of one or two generators. The three longest waits may include the stages' restart for the next run. At b6fd3e8, a drain and a join then led to waits of 60 s and failed requests, for the two minutes until the run was stopped.

The collapse ended with 5964aa1, which includes a fix for messages that were held back and counted as unacknowledged. At e676c71 a stage machine still received 10,800 TCP segments a second, against 6,200 at 24fc50b. At 5964aa1 a stage's rate of reports showed it serving about 9 of the 12 gateways. The changed constants were not tried on c2739bf, which does better without them, or with uneven gateways.
