# f102f053 in turn with the release ea9b975e

## Method

The two commits ran alternately, the release first, three times each and with no warm-up, on a 32-core AMD EPYC
virtual machine that ran nothing else. Both were judged by f102f053's referee, on its workloads:

```sh
bin/referee -baton BINARY -check-every N -seed SEED WORKLOAD.json
```

To fit the time, the calm stretches were shortened, alike for both. Loads and faults are unchanged.

| Workload | Length, s | Faults at, s | Requests whose tokens were checked |
| --- | --- | --- | --- |
| `zone-with-proxies` | 73, not 90 | 23, 45, 61 | One in 10 |
| `real-speed` | 49, not 65 | 24, 31, 38, 44 | All |

Each pair of runs had a new seed. Every run is listed, in the order in which it ran. Times are in ms. A fault's figure
is the worst extra wait of any stream in its window. *Withheld* is the CPU that the host withheld in the whole run: steal
time in `/proc/stat`. Every run kept every promise, and no request failed.

## zone-with-proxies

| Seed | Commit | Zone lost (goal 600) | First token then, p99 (2,000) | Quorum lost (350) | Gateway lost (400) | Extra wait, p50 / p99 | Steps/s | CPU µs a step | GiB | Refused | Withheld |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 84611 | ea9b975e | 1,978 | 1,616 | 171 | 621 | 11.9 / 74.4 | 50,255 | 260 | 24.1 | 0 | 0.88% |
| 84611 | f102f053 | 437 | 763 | 121 | 316 | 7.5 / 44.7 | 55,087 | 184 | 25.1 | 0 | 0.02% |
| 84612 | ea9b975e | 2,310 | 1,090 | 103 | 511 | 6.7 / 49.7 | 54,987 | 175 | 24.0 | 0 | 0.03% |
| 84612 | f102f053 | 462 | 1,062 | 112 | 279 | 8.7 / 58.2 | 53,699 | 207 | 25.6 | 0 | 0.04% |
| 84613 | ea9b975e | 3,486 | 1,357 | 108 | 566 | 6.7 / 46.3 | 54,945 | 174 | 23.9 | 0 | 0.03% |
| 84613 | f102f053 | 446 | 811 | 112 | 291 | 7.8 / 51.2 | 54,747 | 193 | 24.8 | 0 | 0.05% |

f102f053 met every goal in every run. The release missed the zone's and the gateway's in each.

**The cost.** In the two quiet pairs, a step took 11 and 18% more CPU, and the median token 1 to 2 ms longer. Memory was
4 to 7% higher. Before any fault, gateway machines were 19 to 22% busy, against the release's 14 to 17%.

## real-speed

| Seed | Commit | Kill (goal 100) | Pause (750) | Term (50) | Move (50) | Worst of the run | First token, p99 (250) | Extra wait, p50 / p99 (25) | Steps/s (480,000) | CPU µs a step | GiB | Refused | Withheld |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 84621 | ea9b975e | 129 | 240 | 114 | 284 | 284 | 210 | 6.5 / 56.1 | 457,371 | 38.5 | 12.2 | 138 | 0.78% |
| 84621 | f102f053 | 97 | 176 | 71 | 95 | 176 | 110 | 6.4 / 24.2 | 469,179 | 38.3 | 11.8 | 0 | 0.17% |
| 84622 | ea9b975e | 112 | 234 | 44 | 122 | 747 | 671 | 5.7 / 31.4 | 469,340 | 37.0 | 12.2 | 13 | 0.15% |
| 84622 | f102f053 | 135 | 169 | 33 | 45 | 169 | 100 | 6.0 / 19.6 | 474,374 | 36.8 | 11.6 | 0 | 0.06% |
| 84623 | ea9b975e | 72 | 221 | 184 | 134 | 251 | 198 | 6.1 / 46.3 | 462,715 | 38.4 | 12.2 | 127 | 0.33% |
| 84623 | f102f053 | 108 | 208 | 38 | 67 | 208 | 102 | 6.3 / 23.1 | 470,572 | 38.1 | 11.7 | 0 | 0.15% |

Both missed the goal for steps in every run. f102f053 missed the kill's and the move's twice, and the drain's once. The
release missed those as often or more, and always those for p99 and refusals. A kill costs the same in both: medians of
108 and 112. The host withheld more in each of the release's runs, which may account for part of its waits.

## Earlier: 07e5895b

It ran the same way, on the whole workloads, with every token checked.

| Workload | Figure | ea9b975e | 07e5895b |
| --- | --- | --- | --- |
| `zone-with-proxies` | Zone lost | 2,242; 2,045; 2,605 | 539; 399; 485 |
| | Gateway lost | 607; 576; 589 | 291; 267; 381 |
| | CPU µs a step | 225; 170; 181 | 199; 195; 195 |
| `peak` | Kill | 194; 271; 245 | 284; 270; 296 |
| | Pause | 423; 435; 459 | 428; 379; 376 |
| | Join | 221; 99; 140 | 32; 36; 38 |
| | CPU µs a step | 526; 435; 435 | 464; 459; 457 |
| | GiB | 18.3; 15.2; 14.4 | 15.9; 16.0; 14.7 |

The host withheld 2.2% in the release's first run of `peak`, which refused 281 requests.
[Twelve more kills of each](a-zones-last-streams.md) showed no difference.
