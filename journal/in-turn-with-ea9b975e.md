# f102f053 in turn with the release ea9b975e

## Method

The two commits ran alternately, the release first, three times each and with no warm-up, on a 32-core AMD EPYC
virtual machine that ran nothing else. Both were judged by f102f053's referee, on its workloads:

```sh
bin/referee -baton BINARY -check-every N -seed SEED WORKLOAD.json
```

To fit the time, the calm stretches were shortened, alike for both. Loads and faults are unchanged, but for `peak`'s ramp.

| Workload | Length, s | Faults at, s | Requests whose tokens were checked |
| --- | --- | --- | --- |
| `zone-with-proxies` | 73, not 90 | 23, 45, 61 | One in 10 |
| `real-speed` | 49, not 65 | 24, 31, 38, 44 | All |
| `peak` | 109, not 140, with a ramp of 78, not 85 | 82, 88, 94, 99, 104 | One in 25 |

Each pair of runs had a new seed. Every run is listed, in the order in which it ran. Times are in ms. A fault's figure
is the worst extra wait of any stream in its window. *Withheld* is the CPU that the host withheld in the whole run: steal
time in `/proc/stat`. No request failed, and every run kept every promise, except f102f053's first of `peak`.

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

## peak

| Seed | Commit | Kill (goal 400) | Pause (1,000) | Term (50) | Move (50) | Join (50) | Worst of the run | First token, p99 (2,000) | Extra wait, p50 / p99 | Steps/s (24,500) | CPU µs a step | GiB (14) | Refused | Withheld |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 84631 | ea9b975e | 798 | 674 | 531 | 316 | 1,091 | 1,091 | 5,828 | 29.3 / 538.8 | 23,644 | 736 | 18.3 | 3,742 | 16.8% |
| 84631 | f102f053 | 1,219 | 806 | 204 | 147 | 147 | **4,477** | **17,817** | 27.0 / 1,562.8 | Not printed | | | 173 | 14.2% |
| 84632 | ea9b975e | 231 | 309 | 37 | 154 | 184 | 398 | 1,641 | 6.1 / 95.8 | 25,353 | 453 | 15.3 | 0 | 1.4% |
| 84632 | f102f053 | 187 | 252 | 30 | 36 | 36 | 252 | 2,030 | 6.0 / 57.2 | 25,301 | 473 | 16.3 | 0 | 2.1% |
| 84633 | ea9b975e | 216 | 393 | 34 | 93 | 93 | 402 | 3,157 | 6.6 / 140.1 | 25,278 | 473 | 17.1 | 161 | 1.7% |
| 84633 | f102f053 | 266 | 341 | 29 | 34 | 34 | 341 | 2,400 | 6.1 / 58.2 | 25,330 | 455 | 17.2 | 0 | 2.4% |

**On a starved host, f102f053 broke the promise of 5 s, and the release did not.** The referee counted 124 late tokens and 40
late first tokens. Its examples are a wait from 75.1 to 80.2 s, before any fault, and a first token from 68.0 to 88.6 s. The
ramp's prompts take most of the machine, and the shorter ramp brings them 9% faster. With a seventh of the CPU withheld
too, the release refused 3,742 requests, and f102f053 only 173. So the guess is that it now admits more than such a host can
compute. That is one pair, its logs were not kept, and it has not been traced or repeated.

In the other two pairs, f102f053 met every fault's goal and refused nothing. It missed the first tokens' goal twice, and the
release once. Both missed the goal for memory. The host was not quiet in these either.

## make bench-serving

Only baton's part ran, since installing Dynamo and Ray did not fit, and their figures do not depend on the commit. Each run
was `bin/serving -setups '^baton' -runs 1`, just after that commit's run of `peak`. Load went on for 35 s after the store's
death, not 75. The host withheld 0.3% in the release's first run, and 0.01% in the others. Waits are the worst between two tokens, in s.

| | ea9b975e | f102f053 | ea9b975e, tuned | f102f053, tuned |
| --- | --- | --- | --- | --- |
| A worker freezes (goal 0.18) | 0.29; 0.27; 0.26 | 0.23; 0.22; 0.23 | 0.29; 0.25; 0.24 | 0.24; 0.23; 0.23 |
| A worker is killed | 0.09; 0.07; 0.09 | 0.07; 0.08; 0.08 | 0.10; 0.08; 0.08 | 0.08; 0.09; 0.08 |
| A front end is killed | 32 lost | 32 lost | 0.05 | 0.05 |
| No fault, a drain, or the store's pause or death | 0.05 | 0.05 | 0.05 | 0.05 |
| 1,000 tokens a second on one core | 82; 87; 103 | 128; 106; 131 | 59; 59; 83 | 85; 75; 77 |

No other stream was lost, and none was wrong or unserved. The freeze still misses its goal. The gain in tuned throughput is
inside the release's range.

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
