# The thirteenth check of the promises

A model tester, who wrote none of the product, ran every scene, every profile of [recordcheck](../test/recordcheck/README.md) and the cases of earlier bugs on real processes.
That was done twice: on 74d45992, while there was time to fix things, and with fresh seeds on the final code, f102f053. Comparisons are with ea9b975e.

**No run had a wrong token, a lost record or a second bill.** Runs shared their cores, which were 60 to 95% busy, so no wait here is a measurement of speed.
Every figure is a run's first result, and later runs are named as such.

## The final code

This took 26 minutes on 22 cores. For about five of them the host withheld up to half of the CPU.

| Check | Runs | Clean | Size |
| --- | --: | --: | --- |
| The scenes of `make promises`, each with a seed of its own from 96000, and `-old` | 19 | 17 | 17,380 requests and 408 faults |
| Profiles, of which seven are new and aim at the latest changes | 100 | 87 | 40,646 requests, 2,524,725 checked tokens, 29,365 matching bills and 2,162 faults |
| The cases of the bugs of 95bd87c2 and ea9b975e | 128 | 124 | |
| Other cases | 206 | 205 | |

recordcheck's self-test passes. No request failed in the scenes `upgrade` and `balanced`, which upgrade from ea9b975e under load.

### Cases

| Case | First result | What it was |
| --- | --- | --- |
| `cell-loses-its-jury` | 1 of 45 streams completed, with a quarter of the CPU withheld | **A regression:** see below |
| `third-less-cpu-stops-cells` | Its set-up failed, as it does on ea9b975e: six of these cores do not carry 1,500 streams | With 900 streams, the first run **failed a request** after a wait of 29 s, beside other runs. That is not traced. Two more were right, with waits of under 3 s, and so was one of ea9b975e, with 12.5 s |
| `paused-gateway-waits-long-at-peak` | A wait of 47 s, and **134 requests failed**. Other runs were beside it | A known issue, but not the failures, which are not traced. Two more runs had waits of 12 and 14 s and no failure, the second on 50df8aed. With 2,400 streams the wait was 10 s, and 16 s on ea9b975e. One more set-up failed on each |
| `notes-flood-heirs-link` | Its set-up failed, with CPU withheld | Right on quieter cores |
| `standbys-expire` | 33,894 positions were copied, where 12,000 may be | On busy cores ea9b975e fails it too, with 15,297. Streams probably leave stages that wait for a core. On quiet ones both pass, with 5,704 and 4,464 |

### A cell that loses its gateways with no directory

Three of seven gateways are killed. They are most of the jury of their cell's stages, which become guests after 2 s. A guest no longer delivers a result of its old epoch, so a stream that is resumed later than that fails after 30 s.

| Build | Cores | Streams that completed, of 45 | Longest wait, s | Stages that lost their lease |
| --- | --: | --: | --: | --: |
| ea9b975e | 9 | 45 | 6.1 | 168 |
| 50df8aed | 9 | 44 | 29 | 156 |
| 74d45992, twice | 4 or 5 | 0; 0 | 31; 33 | 156; 324 |

So the case fails on both, but only the new code fails streams. The changelog had admitted that cost only for the loss of most gateways. `TestKnownResumesAreLateInACellThatLostItsGatewaysWithNoDirectory` shows it.

**A wrong guess.** The first run of ea9b975e lost no lease, and was reported as proof of a larger regression. Its logs showed that only one gateway had been killed: the case had read the cells while they were still being dealt. The first two rows come from a copy that reads them again before the kill.

### Scenes and profiles

| Runs | What broke | What it was |
| --- | --- | --- |
| Seven profiles that cut off a zone or a machine with its gateway | 166 times, a request had steps run twice | `cut-off-zone-redoes-step` and `split-runs-stream-twice`. On one seed, `zone-brief` and `zone-box` had 48 and 14, against 28 and 4 on ea9b975e. One run each does not show whether they have become likelier |
| `crowded` | 13 refusals with 503 took 1.2 to 2.6 s | Those that were traced had waited for room, and were refused within 30 ms of their gateway's drain. The manual allows that, and the scene's limit of 1 s is older than the queue. It was not changed |
| `crowded` | Three requests had no answer after 2.5 s | New, and also seen on 74d45992. Their last try for room came as a whole replica began to drain |
| `cells-three` | One 503, "the fleet is still being divided into cells" | New. Its gateway had restarted 4 s before, and two machines were being moved. Only seen with cells that were made small |
| `nodir-zones` | One 503 | Its gateway had become a guest 30 ms before. Why it lost its lease, in an outage of the directory and just after a zone had restarted, is not traced |
| `outage-everything` | Six 503s, and waits of 8 s | Everything had been killed, and the gateways were still starting. No stream failed |
| `cells-kills` | Two waits of 5.2 s | Two gateways were frozen, one after the other, and a stage was killed |
| `resets` | The first token of a prompt of 20,000 was 10 s late | The host withheld 12% of the CPU. Another seed kept every promise |
| `memory-tiers-faults` | One position ran again | A rebuild that was short of memory ran it alone, which is a stated limit of the checker |
| `bad-faults` | A drained stage did not exit 0 | The checker signalled a process that it had restarted a moment before |

In the scene `long`, the worst wait with no excuse was 0.2 s. Two more seeds, on busier cores, gave 2.0 and **5.6 s.** With no fault their prompts took 13.5, 30 and 25 s, so the time that the scene subtracts is itself uncertain by seconds. 50df8aed gave 0.2 s, and 74d45992 gave 11.6 s on overfull cores.

### What ea9b975e stored and shipped

A cluster of ea9b975e had three members, two gateways, a cluster key, two API keys, a cordon and a share, and went through a kill, a drain and a gateway's crash. It was then stopped and opened with f102f053: once after SIGTERM, and once after SIGKILL and with the directory down at first.

| What | Result, both times |
| --- | --- |
| The directory | The cordon and the share held, and every epoch was higher |
| History and incidents | All 36 traces and every incident had each of their fields |
| Usage and audit | The same sums and report, and they add up with new records |
| Keys | The same operator's token, and both API keys got the same answers |
| Saved views | The gateways served after 3 s with no directory, in the second run |

Its four examples and its `Example` functions pass against the new code. So do the 60 tests of its Python engine, with the old `baton_engine` and with the new, and the 17 that serve its Llama engine.

## The first pass

On 74d45992, nine overfull cores ran 329 cases, 93 profiles and 19 scenes. Of those, 317, 67 and 10 were clean. Most failures were of the kinds above, or were late tokens, stalls and pauses over a permit while the processes starved. Those were not traced one by one. They include 21 streams that failed as `stalled` in `outage-stages`, five that failed in `outage-gateways`, and a move of 47 s in `carried-gentle`. All three profiles were clean on the final code. The other finds were:

| Find | Outcome |
| --- | --- |
| In four profiles with short memory, 11 requests got 502 after 30 s, since their gateway was lost while they waited for room | Fixed in 91379fbb for a nearby proxy. No profile showed it on the final code. The rest is `queued-request-fails-with-its-gateway` |
| A stage that is moved while a gateway is frozen for 6 s exited after 12 s, where the scene `gateways` allows 10 | Open. It showed twice on seed 13124, where ea9b975e took 7.5 s. A small script showed it in 1 of 10 runs, and in none of 10 of ea9b975e, which is too rare for a test. The stage probably keeps the results of a stream whose client has hung up |
| The scenes took the keep-alive, which is now an empty event, for a malformed token. **It also ended the wait that it was in** | The checker now counts it as a comment, and only after 20 s of silence |
| The scene `up` expected the new error for `n` from the old release | It asks only the new one |

## Not run

- `store-on-tmpfs`, which needs to make control groups.
- The cases' controls, and `make promises` as one command with one seed.
- Most tests of the old Llama engine, which do not start baton.
- Faults with drafts or the GGUF engine, which [the last check](promise-check-12.md) had. The price and the bound of drafts have changed since.
