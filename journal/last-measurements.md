# The goals, and what was measured

## Method

"Now" is 198eceef, and "the release" is 4184008. Each series had a fresh guest with 32 cores of AMD EPYC, 128 GiB and Linux 6.18, and no warm-up. One outside referee judged all versions, and checked every token but in 24fc50b's `peak`. [Performance](../docs/performance.md) has each event's worst wait, in the order of the seeds below.

Some runs shared a guest:

- `machines-lost` had 28 cores. The comparison's store scenes ran on the other four, beside both 198eceef and the release.
- `no-directory` had 16 cores. The rest ran `real-bytes`, `bench/first-token.sh` and the Python calls, one after another.
- `rolling-losses` had 22 cores, and `large-stages` ten.
- `no-directory` and `rolling-losses` kept their files in memory, away from their neighbours' writes. That spares them a disk's delays.

## Every run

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

## Goals

Misses are bold. A figure marked "earlier" was not repeated, and is of an older commit or another host.

| Subject | Goal | The release | Now | Cause of a miss |
| --- | --- | --- | --- | --- |
| A zone loses power | 450 ms | 1,132 to 1,220 | 405 to **591** | Not traced |
| Is cut off | 450 ms | 395 to 1,118 | 342 to 382 | |
| Is short of CPU | 450 ms | 716 to 1,929 | **588 to 668** | Not traced |
| Drains | 200 ms | 171 to 371 | 100 to 107 | |
| Is killed | 300 ms | 516 to 868 | 241 to **1,035** | Not traced |
| First tokens after those, p99 | 2,000 ms | Up to 10,010 | Met in 14 events of 15; **3,175** | Not traced |
| `whole-zone` | 400; 500 ms | | **462**; 401 | Not traced; [late exits](catching-up.md) were seen before |
| `rolling-losses`, `large-stages` | Their own | | Met, on one seed | |
| `agents` | 150; 100; 400 ms | | Earlier: 54; 52; 210 | |
| `machines-lost` | No worse | | Shorter worst waits; **7 to 9% more CPU**; first tokens' p99 **9 to 24% later** | Not traced |
| `peak` | No worse | | Like waits; medians of **5% more CPU and memory** | Not traced |
| `herd`, `chat`, other `machines-*` | No worse | | Not run | |
| `no-directory` | Its own | Streams stop | Met but for a freeze: **426** ms against 400 | Not traced; earlier runs gave 264 to 304 |
| A node's cost, from 160 to 2,000 stages | Within 20% | Grows | Earlier, simulated: [2 to 17%](dividing-into-cells.md) | |
| Prefix hits, against one cell's | 95% | | Earlier: 99% | |
| Packets added by churn | 15% | Earlier: up to 58% | Earlier: 13% at full size; **missed** [in the simulator](batches-under-churn.md) | Scattered streams come home slowly |
| A token's CPU at proxy and gateway | 43 µs | Earlier: 64 | Earlier: [35 to **46**](front-door.md) | |
| 1,000 stages on one host | 1 s | Earlier: 2.3 | Earlier: **1.6** | Not traced; 30 stages share a core |
| Full size: churn; a machine; a zone | 200; 400; 1,000 ms | | Earlier: **372; 621 to 739; 1,342** | [Not traced](full-size-run.md); the calm had 806 |
| Full size: no directory | No wait or refusal | | Earlier: **1,844 ms; 2,632 refused** | Needless moves, since fixed |
| `real-bytes` | Its own | | **Four of five waits missed** | Probably [long calls, fresh pages and the disk](real-sizes.md) |
| First token of 32,768 positions | 3.06 s | Earlier: 14.3 | **4.03**; 2.93; 2.96; **3.16**; 2.97 | A first prompt pays for growing calls and fresh pages |
| A Python call | 0.44 ms | Earlier: 3.8 to 5.4 | **0.57; 0.51; 0.56** | [Python's time for each step](shared-memory.md) |
| Links and copies, GB/s a core | 1.75 | Earlier: 0.45 to 0.75 | Earlier: **0.55** | The kernel's TCP alone allows 1.4 |
| CPU that TLS adds | 15% | Earlier: 40% | Earlier: 1 to 9% | |
| `peak`'s memory | 14 GiB | 14.3 to 14.9 | **14.5 to 15.8** | Not traced |
| Over the best library, at 64 B | Twice | Earlier: 1.67 times | Not run | |
| Exact answers, against inexact | At most twice | Earlier: up to ten times | Earlier: [up to 1.2 times](exact-batches.md) on one thread | |
| Against Dynamo and Ray Serve | Twice as good on each row | | [Met](../docs/comparison.md) for a freeze and, with the proxy, a front end's loss; **level elsewhere** | The other waits are near one token's time for all |
| Unused service features, in `real-speed` | Under 2% | | Not run. Earlier: none for [usage records](usage-records.md) alone | |
