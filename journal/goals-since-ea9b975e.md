# The goals since ea9b975e: met, or missed and why

The figures are of f102f053. The product has had [one small fix](checks-after-ea9b975e.md#new-kinds) since. A figure of an older commit says so, or its entry does. Semicolons separate runs, and misses are bold. "Before" is what was measured on ea9b975e when the goals were set. Full size is [one run](where-the-time-goes-4.md) of 2,000 stages and 100,000 streams, on hosts that withhold CPU.

| Goal | Before | Must reach | Now | What stands in the way |
| --- | --- | --- | --- | --- |
| **Zones and single machines** | | | | |
| Full size, a zone: the last stream; the 1,000th from last | 21 s; 6.8 s | 1 s; 0.6 s | **1.6 s; 1.3 s** | A gateway takes about 1,000 resumes a second. In [cells that lost three gateways of seven](where-the-time-goes-4.md#why-the-last-were-last), each survivor got 880. The other cells' last resume waited 0.8 s |
| Full size, a stage machine: lost; slow | 1.4 s; 1.6 s | 0.5 s | 0.43 s; **0.84 s** | [A move needs two answers](an-heirs-inputs.md) from the slow machine, and other hosts stall meanwhile |
| Full size, a gateway: lost; slow | 1.7 s; 3.6 s | 0.5 s | **1.7 s; 1.5 s** | One starved proxy took 1.1 s to be sure of the loss. The slow gateway's streams went to two starved peers |
| Full size, the calm | 1.3 s | 0.4 s, no stream cut | **1.3 s,** 208 cut | Leaving a stage machine whose host withheld two thirds of its CPU |
| `zone-with-proxies`: the zone; a gateway, ms | 1,900 to 2,300; 440 | 600; 400 | 437 to 462; 279 to 316 | |
| `lossy-cell`, ms | 1,900; 2,700 | 500 | 267 to 394 | |
| `gray-gateway`, ms | 1,100 | 400 | 202 to 348 with 30% of the CPU. Up to **1,474** with 15%, and **868** with lost packets | [The same cost of leaving](moves-that-pay.md#the-workloads), at a gateway that had an avoided peer's streams too |
| `gray-gateway-direct`, ms | 8,100 | 800 | **1,195; 7,545** | Only the starved gateway can end its streams. [A hand-off came too late](a-slow-gateway.md#clients-without-a-proxy-hand-offs-came-too-late) |
| `zone-loss`, ms | | 450 | [318 to 341](verdicts-under-a-crowd.md) for a power loss. A later run on a busy host took **496**, and **569** for a cut | Not run again on a quiet host |
| `machines-lost`, ms | | 300 | **599 to 1,946** | [Its cores are over 90% busy](a-zones-last-streams.md). Halved permits helped, but doubled the heartbeats and still missed |
| `no-directory`, ms | | 100 and 120 | **52 to 204,** in the simulator | Lost packets cost as much with no fault. Without them it is 18 to 32 |
| A frozen worker, s | 0.27 to 0.29 | 0.18 | **0.22 to 0.24** | [The floor is 0.2](silence-is-one-fact.md) while a pause of 120 ms is promised to cost no work |
| `paused-gateway-waits-long-at-peak` | Fails | Passes | **Fails** | It is [short of CPU before its pause](bugs/paused-gateway-waits-long-at-peak.md) |
| A resume goes forward, and the old files are gone | | | It does. **`deposits.go` and `heirs.go` stay** | [Steps repeat without them](a-resume-goes-forward.md) |
| **Starts and overload** | | | | |
| Full size, a cold start | 50 to 92 s | 10 s | 6.2 s | |
| Full size, everything killed: 90% of the tokens | Collapse | 30 s | **33 s.** No request failed | [12 s go by](a-restart-of-everything.md) before the first rebuild, 9 in computing every stream again, and 12 while standbys are made |
| Full size, a zone's return; no directory | Over 28 s, with refusals | The calm's, no refusal | 1.0 s; **1.5 s** | A starved load machine, 54 s after the directory was back |
| 200,000 streams | Stops at 178,000 | No refusal | None, and waits of up to 3.3 s | |
| One host, a cold start, s | Over 73 | 10 | **10.7**; 8.4; 7.7 | The host withheld 6% of the CPU in the first |
| The same under load: tokens; lost leases | 0%; 73 | 90%; none | **71; 89; 87%**; none | [Heartbeats](a-cold-start-under-load.md), with 51 stages to a core |
| `short-requests` | 71% | 90% | **81; 87; 82%** | Two kinds of cheaper write gained nothing |
| Time under the lock, with 2,000 and 10,000 stages against 160 | Up to 140 times | 1.5 | 1.2 and **1.9 to 2.3** for a request | It asks every cell for its prefix. [That needs a divided index](a-zones-crowd.md#what-stands-in-the-way) |
| **Right answers** | | | | |
| An engine that breaks the contract | Serves | Is refused | [Is refused](engines-that-break-the-contract.md) | |
| The keep-alive, wrong clocks and the rest of those cases | Fail | Pass | [Pass](promise-check-13.md) | |
| A frozen Llama engine | 23 s | 5 s | [Given up after 2 s](frozen-engines.md), on Linux | |
| A book of answers in place of votes: six known tests flip | | Six | The votes are gone. **Four** flipped | [A lone signer's history](bugs/lone-signer-bars-sound-machine.md) mirrors one that would give wrong answers |
| A join in `peak` | 130 ms | 50 ms | 36; 34 ms, and **147** on a starved host | |
| No result of an old epoch is delivered | Broken | Holds | [Holds](results-of-an-old-epoch.md) | It has a price: such a stream can now fail |
| The other wrong answers and lost data, and headings in the key file | Open | Fixed | **Two are open** | [`mv` removes a file that it has not read](bugs/folder-move-loses-finished-file.md). [A stored key and a heading can be the same bytes](bugs/capitals-pass-for-key.md) |
| **[Real sizes](real-sizes-goal-by-goal.md)** | | | | |
| A copy of 1 GB, s | 15 | 2 | **2.15; 2.42; 2.48** | New pages fill the receiver's one thread |
| `second-loss`, ms | 10,100 | 600 | 162; 205 | |
| `large-prompts`, ms | 1,600 | 800 | **2,634; 1,347; 986** | The CPU for its bytes, with no one place to save it |
| A lone prefill with its copy | 2 times | 1.15 | 1.13; **1.16**; 1.03 | The goal lies within the spread |
| A kill in a prompt of 130,000, s | 5 to 9 | 1.1 | 0.51 to 0.82 | |
| Bytes for each core, against bare TCP | 0.22 | 0.6 | 0.63; **0.53** in a machine, and **0.39** between two | The cost is for each event, and not for each byte |
| `shared-prefix` | 79 of 400 | All | All | |
| 90% busy, and a zone is lost | | 1 s | 0.71; 0.63 s | |
| `real-speed`: 1,000 steps a second; a kill, ms | Missed | 480; 100 | **469 to 474**; 97, **135, 108** | CPU. [In turn with the release](in-turn-with-ea9b975e.md), it refuses nothing, where that refused 13 to 138 |
| `real-bytes`: the p99 of extra waits, ms | Missed | 300 | **425 to 452** | A token that travels with a prompt pays two long calls |
| **[GGUF](goals-of-gguf.md)** | | | | |
| Against RPC: 32 streams; one that quotes or edits | 1.0 to 1.4; 0.5 to 1.2 | 2 | 2.9 or more; 2.4 or more | |
| Against `llama-server`: streams; a prompt | 0.3 to 0.9; 0.55 | 0.9; 0.8 | 1.3 or more; 1.4 or more | |
| Text that drafts do not help | | 0.97 | 1.00 to 1.05, but **0.95** for eight streams of the small model | The noise is as large |
| A kill; a freeze | | 1 s | 0.63 s; 0.82 s | |
| One command runs that benchmark | | | **Only its parts have run to their end** | It needs about 40 minutes of quiet cores |
| **[Balance](goals-of-the-fleet.md)** | | | | |
| A pool, against the best placement | | Within 10% | Within 1% | |
| A stock generator's burst | 1,558 refusals | Completes | It does with `baton-gguf`. **17 refusals** with PyTorch on four cores | Its first tokens take 9 s, so those refusals are right |
| Causes found from the page alone | None | Three kinds | Six pictures of six, read by a model | |
| The cost of that | | 1%, level with the fleet | 0.5%. **It grows at a gateway that is being watched** | That gateway sums all stages |
| **The manual and the code** | | | | |
| Words in the manual; in the README | 28,000 | 22,000; 1,100 | **30,600; 1,170** | It has more features. [The rest could only be moved](a-manual-by-reader.md), and not saved |
| A binding has named states, and its parts their own types | 469 methods | | [It has named states](a-bindings-states.md). **`Holder` has 558 methods** | Drafts, shared prefixes and transcripts were added to it |
| `peak`, in turn with the release | | No worse | Level in two pairs. In the third, with 14% of the CPU withheld, **124 waits of over 5 s** | [Not traced](in-turn-with-ea9b975e.md). The release refused 3,742 requests there, and this code 173 |
| The cases that passed still pass | | All | 124 of 128. **`cell-loses-its-jury` now fails streams** | That is the price of refusing old epochs' results. [Of the other three](promise-check-13.md#cases), one is the paused gateway, and two lacked the CPU for their set-up |
| The README's tests on two cores | | Pass | They took 31 minutes. One simulated case failed, as on any number of cores | It is now [an expected failure](tests-that-turn-on-a-seed.md) |
| Every mutant of the policy is caught | | All | [All 403](policy-mutants-leave-ci.md), in parts and on earlier commits | Not run whole on f102f053 |
| The last checks | | | [The record and the cases](promise-check-13.md), [seeds](checks-after-ea9b975e.md), [timings](in-turn-with-ea9b975e.md), [interfaces](timing-each-interface.md) | |
