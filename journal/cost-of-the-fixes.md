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
