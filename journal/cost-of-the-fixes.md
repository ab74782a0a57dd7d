# What the bug fixes cost together

Each `bugs/*.md` has its own fix's cost. This compares a027db7 with 3413525, which has most of the fixes.

The method: `bin/referee -goals -seed 811 bench/workloads/NAME.json` on a 32-core AMD EPYC guest, three runs of each commit in turn. Every run is listed. All 18 kept the promises, and failed no request. Times are in ms. The referee does not count bytes.

| Workload | Figure | a027db7 | 3413525 |
| --- | --- | --- | --- |
| `peak` | Worst extra wait at a kill | 300, 240, 245 | 259, 288, 271 |
| | At a pause | 403, 410, 413 | 349, 472, 379 |
| | First token, p99 | 1,299, 1,251, 1,272 | 1,251, 1,268, 1,270 |
| | CPU for a step, µs | 445, 387, 412 | 415, 411, 403 |
| | GiB | 14.6, 14.1, 14.1 | 14.1, 14.1, 14.0 |
| | Refused | 0, 0, 0 | 0, 0, 0 |
| `chat` | Worst extra wait at a kill | 33, 62, 79 | 37, 32, 79 |
| | At a drain | 134, 32, 39 | 197, 15, 19 |
| | First token, p99 | 213, 118, 128 | 156, 110, 149 |
| | CPU for a step, µs | 257, 243, 251 | 233, 215, 240 |
| | Refused | 0, 0, 0 | 0, 0, 0 |
| `overhead` | Thousands of steps a second | 1,464, 385, 444 | 1,635, 261, 429 |
| | CPU for a step, µs | 5.23, 9.15, 9.55 | 4.86, 10.39, 9.70 |
| | Refused | 0, 256, 213 | 0, 200, 0 |

`peak` and `chat` show no cost beyond the spread between runs. `overhead` shows nothing either way: the guest's host was busy during `chat` and `overhead`, and both commits lost most of their speed in the last two runs.

## Again, at 126cabf

The same method, on a quiet host. All 12 runs kept the promises, and refused nothing. Bytes are those of the loopback device over a whole run, clients included.

| Workload | Figure | a027db7 | 126cabf |
| --- | --- | --- | --- |
| `peak` | Worst extra wait at a kill | 304, 276, 294 | 252, 148, 291 |
| | At a pause | 425, 410, 365 | 225, 399, 395 |
| | At a drain, move or join | 34, 36, 32 | 89, 31, 35 |
| | First token, p99 | 1,301, 1,270, 1,264 | 1,333, 1,306, 1,306 |
| | CPU for a step, µs | 456, 429, 404 | 453, 455, 453 |
| | GiB | 14.0, 14.1, 14.1 | 16.1, 15.5, 17.0 |
| | GB sent | 16.2, 16.3, 16.2 | 16.4, 16.3, 16.3 |
| `chat` | Worst extra wait at a kill | 35, 26, 40 | 34, 25, 14 |
| | At a drain, move or join | 12, 12, 15 | 12, 11, 13 |
| | First token, p99 | 102, 102, 100 | 110, 99, 102 |
| | CPU for a step, µs | 215, 206, 221 | 203, 200, 228 |
| | GB sent | 4.9, 4.9, 4.9 | 2.5, 2.6, 2.4 |

`peak` now takes 1.4 to 2.9 GiB more, and its first tokens about 3% longer. Which fix costs that memory was not traced. `chat` sends half the bytes. Later fixes, such as the search that every resume makes, are not in these figures.

## At scale, at f659fe2

The same guest. The workload has 1,000 stages, 32 gateways and 6,000 streams for 90 s, with five changes a second, and then the loss of the directory's leader and of ten replicas. The commits ran in turn.

| Seed | a027db7 | f659fe2: worst extra wait, refused |
| --- | --- | --- |
| 8101 | Collapsed: 1,464 requests failed, and waits reached 77 s | 4,430 ms, 18 |
| 8102 | A wait of 7.2 s, and 503 with every stage alive | 2,783 ms, 6 |
| 8103 | Took 53 s to start, and had not ended after 200 s | 4,437 ms, 25 |
| 8104, with 16 cores for 12 s | Not run | 2,029 ms, 3 |

f659fe2 kept every promise each time, at about 73,000 steps a second and 21 GiB. The comparison is not even: the guest's cores waited for the host's for 477, 77 and 1,017 s in a027db7's runs, and for 67, 67 and 10 s in the others, which were longer.

The shortage of [the collapse](bugs/collapse.md) was survived three times of three on ten cores each, with 2,480 to 2,495 tokens a second afterwards, and no wait over 823 ms. `many-resumes` had worst extra waits of 1,267, 894 and 1,292 ms.

## The fixes since 95bd87c2, at 46436821

The method: `bin/referee -goals -seed 811 bench/workloads/NAME.json` on a 32-core guest (AMD EPYC), with `BATON_NEW_CLUSTER=true` and no warm-up. A turn ran `peak`, `real-speed` and `zone-loss`, with the commit's own referee. The commits took three turns each, 95bd87c2 first. Each one's first turn checked every token, and the others had `-check-every 10`, to save time. `real-speed` also had `-timeline 4s`. The guest's cores waited for the host's for 50, 22 and 8 s in 95bd87c2's turns, and for 8, 26 and 10 s in the others.

Every run is listed, and nothing was tuned. No request failed. All runs kept the promises but 95bd87c2's first of `zone-loss`, in which one first token took 5.4 s during the cut. The referee prints no steps, CPU or memory for such a run. Times are in ms.

| Workload | Figure | 95bd87c2 | 46436821 |
| --- | --- | --- | --- |
| `peak` | Worst extra wait at a kill | 296, 235, 273 | 268, 279, 249 |
| | At a pause | 367, 457, 405 | 444, 465, 392 |
| | At a drain | 41, 32, 28 | 28, 30, 33 |
| | At a move | 29, 29, 27 | 31, 33, 29 |
| | At a join | 37, 37, 30 | 130, 105, 145 |
| | In the whole run | 435, 457, 405 | 444, 465, 392 |
| | Extra wait, p99 | 57, 17, 17 | 18, 18, 18 |
| | First token, p99 | 1,482, 1,247, 1,251 | 1,253, 1,257, 1,265 |
| | Thousands of steps a second | 25.3, 25.4, 25.4 | 25.4, 25.4, 25.4 |
| | CPU for a step, µs | 457, 428, 441 | 426, 432, 415 |
| | GiB | 17.5, 14.7, 14.9 | 14.7, 15.7, 14.9 |
| | Refused | 0, 0, 0 | 0, 0, 0 |
| `real-speed` | Worst extra wait at a kill | 84, 110, 36 | 112, 67, 102 |
| | At a pause | 179, 202, 196 | 148, 226, 290 |
| | At a drain | 27, 54, 56 | 145, 250, 48 |
| | At a move | 73, 71, 68 | 193, 125, 49 |
| | In the whole run | 262, 202, 362 | 266, 522, 290 |
| | Extra wait, p99 | 17, 23, 22 | 69, 53, 40 |
| | First token, p99 | 92, 103, 122 | 218, 264, 170 |
| | Thousands of steps a second | 482, 475, 480 | 453, 461, 467 |
| | CPU for a step, µs | 34.3, 35.4, 34.7 | 40.3, 39.0, 37.6 |
| | GiB | 12.0, 12.1, 12.2 | 13.7, 13.7, 12.8 |
| | Refused | 0, 0, 0 | 0, 0, 151 |
| `zone-loss` | Worst extra wait at a power loss | 434, 366, 360 | 387, 365, 402 |
| | At a cut | 421, 406, 409 | 406, 441, 383 |
| | At a shortage of CPU | 654, 460, 525 | 648, 420, 745 |
| | At a drain | 102, 74, 97 | 107, 83, 90 |
| | At a kill | 250, 209, 249 | 252, 231, 191 |
| | Extra wait, p99 | 68, 51, 53 | 57, 47, 54 |
| | First token, p99 | 1,594, 1,149, 820 | 887, 824, 1,090 |
| | The same, in the worst event | 3,930, 1,666, 1,280 | 1,515, 1,426, 1,624 |
| | Thousands of steps a second | –, 54.8, 55.1 | 54.8, 55.2, 54.4 |
| | CPU for a step, µs | –, 170, 166 | 170, 167, 180 |
| | GiB | –, 30.5, 31.1 | 30.6, 30.9, 30.8 |
| | Refused | 0, 0, 0 | 0, 0, 0 |

Two costs show in all three pairs, and neither was traced to a fix:

- In `real-speed`, by medians, a step takes 12% more CPU, steps a second fall by 4%, memory grows by 1.6 GiB, and both p99s more than double.
- In `peak`, the worst wait at a join is about three and a half times as long, and now misses its goal of 50 ms.

The 151 refusals are 0.7% of that run's requests. They came between 16 and 20 s, at the end of the ramp, and the first fault is at 28 s. `zone-loss` shows no clear cost. Fixes after 46436821 are not in these figures.
