# A crowd of resumes

When a gateway died in `gateway-loss`, its streams waited 217 ms more than usual, and 380 with a stage. The goals are 150 and 250. A drain in `stock-clients` cost 163 against 100, and a death there 267 against 250.

All figures are from 8 cores of a 32-core virtual machine, which ran the cluster and its clients. Other work ran on the other cores, and the same workload took from 84 to 142 µs a step as that came and went. So single runs differ by a third, and only the profiles and the larger steps below are sure.

## Where the time went

A temporary build stamped each resume at nine points, from the client's cut to its next token, and `perf` sampled the 8 cores. For 460 resumes with 680,000 tokens of prompts, in ms after the first cut:

| Point | Before: median, last | After: median, last |
| --- | --- | --- |
| The client sees the cut | 25, 42 | 24, 49 |
| The new gateway's handler starts | 72, 144 | 56, 85 |
| The owner accepts | 103, 176 | 77, 104 |
| The owner has the next token | 146, 206 | 82, 112 |

The first cut comes 20 to 60 ms after the signal, because the kernel frees a dead process's memory before it closes its sockets. The rest was CPU: about 1.4 s of it, on the four cores that the traffic left free. The stages took 0.8 s, the gateways 0.4 s and the clients 0.2 s.

## Floors

| Event | Floor here | Why |
| --- | --- | --- |
| A death | About 90 ms | 40 until the first socket closes, 45 until the last, and 5 for a lone resume |
| A freeze | About 400 ms | 350 of silence, and up to a tick |
| A drain | About 5 ms | A lone resume. The step in flight is kept, so when the cut comes does not matter |

## What was tried

| Change | Effect | Kept |
| --- | --- | --- |
| Spread a drain's cuts over 450 ms | 163 ms to 30, 45 and 43. A drain of 300 to 516 streams takes 0.80 to 0.83 s | Yes |
| Cut each stream just after a token | Not built. It saves nothing once resumes come alone, and at 940 ms a token the drain would pass a second | No |
| The JSON decoder of Go 1.27, and a plain loop for token ids | Parsing fell from 112 ms of CPU a crowd to 48. Alone, it did not show in the waits | Yes |
| Move a binding's checksums, adopt standbys after the first token, and take those that are one position ahead | The stages' CPU outside the model fell from 1,040 ms to 510. One standby in twenty had been copied afresh, 60,000 to 290,000 positions a crowd | Yes |
| Start a lost stage from the old standby | A resume that reached a stage as it died had recomputed its prompt: the worst waits of 520 to 650 ms | Yes |
| Four gateway threads, not two | Four deaths of 460 to 600 streams: 216, 209, 337, 302 ms became 147, 181, 235, 237 | No |
| Eight threads, `GOGC=400` and 10 ms of batching | 132, 197, 197, 206 | The first two, for a second after a resume |
| That larger heap all the time | The first cut came up to 62 ms after the last token | No |
| Batch for 8 ms, not 2 | 177, 359, 248, 202 against 195, 178, 255, 232: no clear gain | No |
| Let two resumes in at a time | Other streams waited half as long, but the crowd took 238 to 392 ms: the kernel often stopped a thread that held a turn | No |
| Stages at `nice 10` | 237, 177, 187, 242: no clear gain | No |

Spare threads cost CPU on every token ([the cost of a step](cost-of-a-step.md)), hence the sprint. Warm connections and serving cheap resumes first were not tried. Connecting was a tenth of a direct client's work and outside our reach, and the worst waits were those of ordinary prompts.

A standby's copy is not compared with its source. So a resume adopts one only if its current binding runs on from the same state, or was lost before any token. In the second case the standby becomes current, and its source checks it like any reader.

## Refusals

| Refusal | Cause | Now |
| --- | --- | --- |
| One in `gateway-loss` | A new request reached a restarted gateway in the moment before it had its name | Clients wait in the listener's queue for the first 0.7 s |
| Stray 503s through the proxy | From reading, not from the run's record: a 503 ended the search unless another gateway was ready, and could replace a 429 | The pulse tells full from unable, and a 503 tries any gateway that serves |
| A request for a stage that had just joined | It had not answered its first poll | The request waits for that answer, for up to 0.8 s |
| A resume at a gateway with `--max-generations` | The limit was hard for all | Resumes may double it |

## Results

Worst extra wait in ms, on seeds 9161, 9162 and 9163 at 177067f. A step took 84 to 113 µs, and the misses came in the slower runs.

| Workload | Event | Goal | Measured |
| --- | --- | --: | --- |
| `gateway-loss` | A gateway dies | 150 | 101, 130, **160** |
| | With a stage | 250 | 141, **280**, 189 |
| | Just before a replica | 400 | 169, 227, 190 |
| `stock-clients` | A gateway dies | 250 | 49, 78, 132 |
| | It freezes | 750 | 413, 421, 449 |
| | It drains | 100 | 27, 76, 57 |
| | A stage dies, 14 s later | 100 | 96, **135**, **111** |

No run had a refusal. The last row was 25 in one run at 0a7693a. Its cause is not traced, and the simulator does not show it.

On real processes, with the same cluster:

| Check | Result |
| --- | --- |
| Every node is stopped for 3 s, and for 8 s, under 600 streams | The pause and 316 and 312 ms for clients that resume; 137 and 114 ms through the proxy |
| Time that the proxy adds to the headers, as a difference of medians of 60 requests, each on an idle machine | 0.78 and 0.72 ms for a completion and a chat of 20 bytes; 0.76 and 1.01 ms for 4,000 |
| A name's one address changes twice, and each old gateway is then killed or drained, under 30 streams on two replicas | No stream is lost; worst extra wait 41 ms |

## Thirty minutes of chaos

`baton chaos --preset peak --replicas 12 --streams 1800 --seed 9171` is 30% of peak, and left the 8 cores half idle. Builds and tests ran beside it at idle priority for about a third of the time.

| Fault | Count | Median, worst extra ms | Goal |
| --- | --: | --- | --- |
| A gateway dies | 19 | 246, 474 | 940, one token's time |
| A stage dies | 38 | 293, **731**; two were over 400 | 400 |
| Two neighbours; a stage and its heir; a replica | 19 each | 566, 777; 526, 1,109; 1,109, 1,581 | |

Of 44,917 failovers, 86 were not explained by a fault. No token was wrong, but one request of 17,354 failed as diverged. Its prompt was a whole number of chunks, and the rebuild of its last stage reused them all. The last of those positions yields the first token, and the stored turn had left it blank. A rebuild now reuses only the positions before it. That cause is read from the record, and the run was not repeated.
