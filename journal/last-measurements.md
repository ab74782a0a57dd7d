# The goals, and what was measured

## Method

There were three rounds of runs. In the first, "now" is 198eceef, and "the release" is 4184008. Each series had a fresh guest with 32 cores of AMD EPYC, 128 GiB and Linux 6.18, and no warm-up. One outside referee judged all versions, and checked every token but in 24fc50b's `peak`. [Performance](../docs/performance.md) has each event's worst wait, in the order of the seeds below.

Some runs shared a guest:

- `machines-lost` had 28 cores. The comparison's store scenes ran on the other four, beside both 198eceef and the release.
- `no-directory` had 16 cores. The rest ran `real-bytes`, `bench/first-token.sh` and the Python calls, one after another.
- `rolling-losses` had 22 cores, and `large-stages` ten.
- `no-directory` and `rolling-losses` kept their files in memory, away from their neighbours' writes. That spares them a disk's delays.

## The first round

"Withheld" is the time that the guest's cores together waited for the host's, in the turn that included the run.

| Workload | Version | Seeds | Steps a second | CPU a step, µs | GiB | Extra wait, p99, ms | Withheld, s |
| --- | --- | --- | --: | --: | --: | --: | --: |
| `peak` | Now | 93101 to 93103 | 25,371; 25,371; 25,367 | 427; 444; 453 | 14.5; 15.2; 15.8 | 19; 20; 21 | 7; 3; 4 |
| | Release | The same | 25,359; 25,377; 25,383 | 447; 403; 421 | 14.9; 14.3; 14.5 | 19; 17; 17 | 18; 2; 3 |
| | 24fc50b | 93101 | 25,372 | 440 | 22.1 | 17 | 63 |
| `machines-lost` | Now | 93201 to 93203 | 250,580; 260,146; 261,625 | 47.2; 42.7; 42.0 | 22.6 in each | 137; 100; 91 | 18; 1; 1 |
| | Release | The same | Broken; 263,535; 266,704 | –; 40.1; 38.5 | –; 22.5; 22.7 | 3,210; 91; 80 | 1,845; 2; 2 |
| | 24fc50b | 93202 | Broken: 660 late tokens | | | 143 | 1 |
| `zone-loss` | Now | 93301 to 93303 | 52,795; 54,568; 54,017 | 194; 177; 179 | 30.3; 30.9; 29.5 | 58; 54; 52 | 6; 7; 6 |
| | Release | The same | Broken; 52,711; 53,580 | –; 211; 189 | –; 28.5; 28.3 | 85; 76; 59 | 129; 5; 2 |
| | 4f6cc067 | 93303 | 53,206 | 194 | 30.1 | 60 | 8 |
| `no-directory` | Now | 93301 | 42,440 | 87 | 4.4 | 24 | 6 |
| `real-bytes` | Now | 93301 | 877 | 6,670 | 24.8 | 402 | 6 |
| `whole-zone` | Now | 93302 | 53,715 | 191 | 22.4 | 65 | 7 |
| `rolling-losses` | Now | 93303 | 46,987 | 144 | 8.6 | 54 | 6 |
| `large-stages` | Now | 93303 | 7,267 | 843 | 39.2 | 34 | 6 |

4f6cc067 has later fixes, and ran on another guest. It kept every promise. Its power loss, cut, shortage of CPU, drain and kill cost 382, 363, **749**, 117 and **1,066** ms, and first tokens after the kill had a p99 of **3,263** ms. So seed 93303's slow kill repeats. One run cannot show what those fixes cost.

## The second round

It had five such guests, each running one thing at a time, and checked the tokens of one request in ten. "Logged" is 605aeaa0 with scratch logging, which costs CPU. [Its traces](tracing-the-misses.md) are behind the causes below. "Withheld" is here the share of the guest's CPU.

| Workload | Version | Seeds | 1,000 steps a second | CPU a step, µs | GiB | Withheld, % |
| --- | --- | --- | --: | --: | --: | --: |
| `zone-loss` | df7f587f | 94401 to 94403 | 51.5; 54.5; 54.8 | 202; 171; 165 | 31.1; 24.1; 30.0 | 4; 0; 0 |
| `real-speed` | df7f587f | The same | 466; 460; 475 | 35.8; 36.7; 35.2 | 12.7; 13.1; 12.4 | 4; 0; 0 |
| | Release | The same | 464; 446; 476 | 36.1; 37.6; 35.5 | 13.1; 13.4; 12.9 | 1; 15; 0 |
| | c464683f; release | 94503 | 467; 461 | 35.9; 35.9 | 12.2; 12.9 | 2; 4 |
| | Logged; release | 94202 | 446; 484 | 42.7; 33.2 | 12.2; 12.6 | 0; 0 |
| | 461ac3c0, logging off | 94301 to 94303 | 207; 292; 332 | 59; 47; 43 | 12.0 to 12.4 | 40; 27; 24 |
| | Release | The same | 219; 311; 379 | 62; 45; 39 | 14.8 to 15.8 | 36; 29; 23 |
| `herd` | c464683f; release | 94501 | 25.4; 25.4 | 181; 185 | 16.3; 16.2 | 1; 2 |
| `chat` | c464683f; release | 94502 | 11.9; 11.9 | 203; 207 | 1.3; 1.4 | 0; 0 |
| `agents` | c464683f; release | 94501; 94201 | 15.1; 14.7 | 206; 292 | 9.0; 10.2 | 0; 0 |
| `no-directory` | c464683f | 94502 | 43.2 | 71 | 4.4 | 0 |
| `rolling-losses` | c464683f; release | 94503; 94203 | 48.0; 48.1 | 122; 118 | 8.3; 8.2 | 0; 0 |
| `large-stages` | c464683f; release | 94503; 94101 | 7.1; 7.5 | 1,420; 388 | 44.3; 25.9 | 0; 0 |
| `whole-zone` | c464683f; release | 94503; 94101 | 54.5; 50.4 | 182; 219 | 21.9; 21.9 | 0; 13 |
| `real-bytes` | Logged; release | 94101 | 0.85; broken by a late first token | 8,184 | 27.7 | 0; 0 |

Only `real-speed` had refusals: 106 in the logged run, 447 to 2,900 in those of 461ac3c0, and 2 to 2,460 in four of the release's.

## The third round

It had four such guests, each running one thing at a time. The host withheld under 0.4% of the CPU in every turn.

| Workload | Version | Seeds | Steps a second | CPU a step, µs | GiB |
| --- | --- | --- | --: | --: | --: |
| `peak` | dd4f5610 | 95621 to 95623 | 25,378; 25,357; 25,360 | 389; 436; 431 | 14.1; 14.1; 14.2 |
| | Release | The same | 25,351; 25,376; 25,364 | 438; 413; 421 | 19.6; 14.3; 14.1 |
| `real-bytes` | 0e11e2bb | 95611 to 95613 | 864; broken; 889 | 6,181; –; 5,588 | 29.0; –; 30.4 |
| | Release | The same | 665; 725; 758 | 8,911; 4,800; 4,620 | 27.7; 29.7; 28.7 |
| | 3e18119e | 95612; 95614; 95615 | 741; 892; 879 | 10,853; 5,567; 6,147 | 27.2; 30.3; 30.5 |

In the broken run every token was right, but `baton start` said "already running" of a stage that had been killed 6 s before. `up` counted a process until it was reaped, and now asks the kernel whether it is exiting. That exit was not traced. In the three later runs, exiting processes had a thread that waited for the disk (`submit_bio_wait`), which is the probable cause. The first of those runs was much the worst, and was not traced either. Like the release's costliest, it was its guest's first, so fresh pages are a suspect.

`bench/links.sh` ran on seeds 95601 to 95603, and checks one request in 50. It divides the bytes on loopback by the stages' CPU, less the model's share of their profiles. The earlier 0.55 GB/s had no script and another host, so only these pairs compare.

| | GB/s a core | Stages' CPU a token at 64 B, µs | With TLS |
| --- | --: | --: | --: |
| 55def934 | 0.45; 0.44; 0.44 | 106.9; 102.6; 100.3 | 108.0; 106.9; 105.3 |
| Release | 0.41; 0.43; 0.44 | 99.1; 98.4; 87.9 | 139.9; 138.8; 117.4 |

So without TLS, stages take 4 to 14% more CPU than the release's.

## Goals

"Now" is the latest round that has a run. Misses are bold. A figure marked "earlier" was not repeated, and is of an older commit or another host.

| Subject | Goal | The release | Now | Cause of a miss |
| --- | --- | --- | --- | --- |
| A zone loses power | 450 ms | 1,132 to 1,220 | 333 to 378; first round up to **591** | It did not recur, and was not traced |
| Is cut off | 450 ms | 395 to 1,118 | 344 to 411 | |
| Is short of CPU | 450 ms | 716 to 1,929 | **559; 995; 1,683** | Up to 622: starved machines are slow to report and to hand back. The two longest were not traced |
| Drains | 200 ms | 171 to 371 | 79 to 192 | |
| Is killed | 300 ms | 516 to 868 | 205; 270; **331**; first round up to **1,035** | Probably standbys that an earlier drain left in one zone |
| First tokens after those, p99 | 2,000 ms | Up to 10,010 | Met in 14 events of 15; **3,729** | Not traced; the host withheld CPU |
| `whole-zone` | 400; 500 ms | 972; 1,494 | **612; 1,369**; first round **462**; 401 | Late exits and busy survivors; survivors that answer late stretch the timeout |
| `rolling-losses` | Its own | Two of four missed | Met in both rounds | |
| `large-stages` | 150; 300; 100 ms | 1,081; 1,247; 19 | 50; 300; **198**, at **3.7 times the CPU**; first round met | [Storing finished turns that nobody reuses](tracing-the-misses.md#four-more-misses), into fresh pages; probably the drain too |
| `agents` | 150; 100; 400 ms | 155; 175; 304 | 52; 86; 242; first tokens after the drain **514** against 500 | Not traced |
| `machines-lost` | No worse | | Shorter worst waits; **7 to 9% more CPU**; first tokens' p99 **9 to 24% later** | Probably [the store's thread](quick-exits.md#what-that-thread-cost), since mended; not run again |
| `peak` | No worse | | Like waits and CPU: medians of 431 µs against 421, within the spread | |
| `herd`, `chat` | No worse | | Every goal met at the same CPU, in one pair each | |
| Other `machines-*` | No worse | | Not run | |
| `no-directory` | Its own | Streams stop | Met but for a freeze: **420** ms against 400; first round **426**; on a busy guest **505; 412**; 303 | [The permit grows](tracing-the-misses.md#four-more-misses) to 256 to 320 ms where four or five gateways use each of eight stages on a core |
| A node's cost, from 160 to 2,000 stages | Within 20% | Grows | Earlier, simulated: [2 to 17%](dividing-into-cells.md) | |
| Prefix hits, against one cell's | 95% | | Earlier: 99% | |
| Packets added by churn | 15% | Earlier: up to 58% | Earlier: 13% at full size; **missed** [in the simulator](batches-under-churn.md) | Scattered streams come home slowly |
| A token's CPU at proxy and gateway | 43 µs | Earlier: 64 | Earlier: [35 to **46**](front-door.md) | |
| 1,000 stages on one host | 1 s | Earlier: 2.3 | Earlier: **1.6** | Not traced; 30 stages share a core |
| Full size: churn; a machine; a zone | 200; 400; 1,000 ms | | 84e2a07b: **1,812; 1,344 to 6,136; 1,768**, and **3,255 refused** | Probably [starved gateways, and late verdicts](full-size-run.md) |
| Full size: no directory | No wait or refusal | | 84e2a07b: 316 and 353 ms, where the calm had 512; none refused | |
| `real-bytes` | Its own | All five waits missed in three runs | **Both p99s missed in all six runs;** the kill and the freeze in three, and the move in four; **one failed `start`, and 3 refusals** | The worst waits come with no move, so probably from [calls shared with prompts](real-sizes.md) |
| First token of 32,768 positions | 3.06 s | Earlier: 14.3 | **4.03**; 2.93; 2.96; **3.16**; 2.97 | A first prompt pays for growing calls and fresh pages |
| A Python call | 0.44 ms | Earlier: 3.8 to 5.4 | **0.57; 0.51; 0.56** | [Python's time for each step](shared-memory.md) |
| Links and copies, GB/s a core | 1.75 | 0.41 to 0.44 | **0.44 to 0.45** | [The kernel's TCP alone allows 1.4](real-sizes.md#the-cost-of-a-byte) |
| CPU that TLS adds | 15% | 41; 41; 34% | 1; 4; 5% | |
| `peak`'s memory | 14 GiB | 19.6; 14.3; 14.1 | **14.1; 14.1; 14.2** | [Standbys in engines, part-filled blocks, and 17 MiB a stage of Go's runtime and garbage](tracing-the-misses.md#four-more-misses) |
| Over the best library, at 64 B | Twice | 1.50 times | **1.40** times the steps a second, at **1.29** times the CPU a step | Probably [the one gateway, which uses a whole core](comparing-with-libraries.md#why-not-twice) |
| Exact answers, against inexact | At most twice | Earlier: up to ten times | Earlier: [up to 1.2 times](exact-batches.md) on one thread | |
| Against Dynamo and Ray Serve | Twice as good on each row | | [Met](../docs/comparison.md) for a freeze and, with the proxy, a front end's loss; **level elsewhere** | The other waits are near one token's time for all |
| Unused service features, in `real-speed` | Under 2% | 35.5 to 37.6 µs | 35.2 to 36.7 µs; but **longer waits at the p99**, in all four pairs | Not established. [Side by side at smaller sizes](tracing-the-misses.md#four-more-misses) the waits were alike, and the store's write-back cost 3% of the CPU |
