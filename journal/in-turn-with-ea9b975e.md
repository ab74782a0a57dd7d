# 07e5895b in turn with the release ea9b975e

## Method

The two commits ran alternately, the release first, three times each and with no warm-up, on a 32-core AMD EPYC
virtual machine that ran nothing else. Each workload had a fresh machine. Both commits were judged by 07e5895b's
referee, on its unchanged workloads, with every token checked:

```sh
bin/referee -baton BINARY -seed SEED bench/workloads/WORKLOAD.json
```

Each pair of runs had a new seed. Every run is listed, in the order in which it ran. Times are in ms. A fault's figure
is the worst extra wait of any stream that it hit. *Withheld* is the CPU that the host withheld in the whole run: steal
time in `/proc/stat`.

## zone-with-proxies

| Seed | Commit | Zone lost (goal 600) | First token then, p99 (2,000) | Quorum lost (350) | Gateway lost (400) | Extra wait, p50 / p99 | Steps/s | CPU µs a step | GiB | Refused | Failed | Withheld |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 73101 | ea9b975e | 2,242 | 2,102 | 117 | 607 | 9.6 / 64.0 | 52,712 | 225 | 24.5 | 0 | 0 | 7.4 s, 0.17% |
| 73101 | 07e5895b | 539 | 1,550 | 121 | 291 | 7.9 / 55.5 | 54,372 | 199 | 25.4 | 0 | 0 | 1.5 s, 0.04% |
| 73102 | ea9b975e | 2,045 | 870 | 108 | 576 | 6.5 / 45.2 | 55,334 | 170 | 24.3 | 0 | 0 | 1.3 s, 0.03% |
| 73102 | 07e5895b | 399 | 1,916 | 116 | 267 | 7.8 / 54.8 | 54,423 | 195 | 25.2 | 0 | 0 | 4.6 s, 0.11% |
| 73103 | ea9b975e | 2,605 | 1,504 | 94 | 589 | 6.9 / 51.2 | 54,807 | 181 | 25.6 | 0 | 0 | 1.3 s, 0.03% |
| 73103 | 07e5895b | 485 | 1,236 | 108 | 381 | 7.8 / 55.6 | 54,429 | 195 | 26.1 | 0 | 0 | 1.3 s, 0.03% |

All six runs kept every promise. 07e5895b met every goal in every run; the release missed the zone's and the gateway's in each.

On other seeds, 0e34b312 gave 550, 443 and 522 for the zone, and 294, 292 and 335 for a gateway. The medians here are no
worse (485 against 522, and 291 against 294), though one gateway run, 381, is above that range. The two were not run in turn.

The cost: before any fault, gateway machines were 22 to 24% busy against the release's 16 to 18%, and the directory's
18 to 19% against 14 to 15%. The median CPU for a step is 8% higher, which is inside the release's range.

## peak

| Seed | Commit | Kill (goal 400) | Pause (1,000) | Term (50) | Move (50) | Join (50) | First token, p99 (2,000) | Extra wait, p50 / p99 | Steps/s (24,500) | CPU µs a step | GiB (14) | Refused | Failed | Withheld |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 73201 | ea9b975e | 194 | 423 | 36 | 32 | 221 | 4,516 | 6.9 / 346.6 | 25,199 | 526 | 18.3 | 281 | 0 | 160.0 s, 2.21% |
| 73201 | 07e5895b | 284 | 428 | 30 | 28 | 32 | 1,278 | 5.6 / 17.5 | 25,359 | 464 | 15.9 | 0 | 0 | 3.3 s, 0.05% |
| 73202 | ea9b975e | 271 | 435 | 29 | 38 | 99 | 1,324 | 5.2 / 18.9 | 25,370 | 435 | 15.2 | 0 | 0 | 5.9 s, 0.08% |
| 73202 | 07e5895b | 270 | 379 | 35 | 34 | 36 | 1,362 | 5.5 / 19.0 | 25,350 | 459 | 16.0 | 0 | 0 | 3.5 s, 0.05% |
| 73203 | ea9b975e | 245 | 459 | 29 | 29 | 140 | 1,232 | 5.1 / 18.8 | 25,371 | 435 | 14.4 | 0 | 0 | 2.4 s, 0.03% |
| 73203 | 07e5895b | 296 | 376 | 32 | 29 | 38 | 1,239 | 5.3 / 17.4 | 25,365 | 457 | 14.7 | 0 | 0 | 2.0 s, 0.03% |

All six runs kept every promise. Both commits missed the goal for memory in every run, and 07e5895b met all the others.
The release missed the join's goal each time.

The host withheld 160 s in the release's first run, so its refusals and slow first tokens are no evidence of a gain.
In the two quiet pairs, 07e5895b took 5 to 6% more CPU for a step and 2 to 5% more memory. A kill's median is 284 against 245,
which is above the release's range. [Twelve more kills of each](a-zones-last-streams.md) showed no difference.

## Not run

There was no time for `real-speed` and `gray-gateway`.
