# The second check of the promises

The promises were listed afresh from the brief, the contract, the README and `docs/`, apart from the code's authors, and judged against records of what clients sent and got back.
The first pass ran on b6fd3e8, and the second on cfcbd25. Both had 8 cores, shared among several clusters and other work, so times are noisy.

## Method

`referee scenes` judges [27 promises](../bench/referee/scenes/README.md#promises), which include the brief's five. A second recorder, which is not kept, judged the new ones.
It ran `baton up` with two gateways, three API keys and `baton proxy`, and compared every token with the referee's oracle.

| Run | Load | Faults |
| --- | --- | --- |
| turns | 40 conversations, whose turns extend, repeat, shorten or edit the last, or change key | Stages and gateways killed, frozen and drained; a move; a replica lost; store files overwritten |
| paging, and paging-memory with `--store memory` | 16 MiB a stage, 2 KiB a position. Short replies, then 36 clients with 800 to 1,600 tokens each | A kill, freeze, drain and move; a gateway killed and drained; store files overwritten |
| overload | 400 conversations on two replicas, whose engine blocks for 3 ms a call and 200 µs a position | As in turns, with no damage |
| shares | That engine, and 400-token prompts. Keys of weight 1, 3 and 1 have 300, 150 and 2 clients | A kill, a freeze and a drain |
| poison | 40 conversations on four replicas | Eight requests that make the engine return an error, panic, exit or hang |

## Results

| Promise | First pass | Second pass |
| --- | --- | --- |
| The scenes' 27 | Held: seed 7301, 9,743 requests, 297 faults. Longest unexcused wait 4.35 s | Held: seed 8412, and 8413 for `resets`; 11,050 requests, 302 faults. 4.36 s |
| Reuse, paging and a damaged store never change a token | Held | Held: 7,248 answers |
| Nothing is reused across API keys | Held | Held: 639 requests whose start only another key had sent |
| `cached_tokens` claims only what that key had sent or got, and turns are reused | Held; 55% cached in turns | Held; 57% |
| Through the proxy, a request survives a gateway's death, freeze or drain, whole and with one id | Held | Held |
| Accepted requests complete under overload and paging | Held | Held |
| No wait between tokens is over 5 s while memory suffices | Held | Held: 2.21 s |
| A refusal comes within 1 s, with a cause and `Retry-After` | Held | Held: 189,981 refusals, 0.62 s |
| A request that no stage has the memory for gets 400 | Held | Held |
| A poisonous request gets 422, ends at most three processes, is then refused at both gateways, and harms no other | Held | Held |
| Weights of 3 to 1 give 2 to 4.5 times as much | **Broken**: 1.75. Fixed | Held: 2.25 |
| A light key is refused under a tenth of the time | **Broken**: 34 of 47. Fixed | **Broken**: 18 of 30, all in 2.1 s of a drain, by the limit on uncopied state, which has no leeway |
| The proxy gives no 503 while a gateway serves | **Broken**: 5,373 in overload, 163 in paging. Fixed | None in overload. **Broken** twice in paging |
| An accepted request's first token is timely, behind 2 s of prompts | **Broken**: 24.9 s. Partly fixed | **Broken**: 13.6 s |
| A gateway hands off its streams within 3 s | **Broken** in overload: 8.7 s | **Broken** in overload: 4.05 s |
| A stage holds no more than `--memory` | **Broken** in one of two paging runs, by 4% | **Broken** in paging, by 7% |

The bounds on shares and on the hand-off are this check's own, since the documents give no figures.

## Fixed between the passes

- **Fair shares.** A standing queue of prompts is reported three times over, which was beyond every key's leeway. That limit now grows with the fourth power of the leeway.
- **A restarted replica** had no measured pace, and took 60 prompts in 30 ms. First tokens took up to 28.9 s. It now counts them at a peer's pace.
- **The proxy** took a starting gateway for the least loaded when none was ready. It now prefers a full one, after one 503.

## Left

- Prompts are still admitted in bursts of about 40 when they are the limit. The likely cause is that the pace is measured while few tokens share the calls. A hand-off waits for those first tokens, as `http.md` now says.
- The cause of `stage_held_bytes` passing `--memory` was not found. It happened only with the store on disk and at its limit.
- With `--store memory` and memory short, streams waited up to 18.1 s. The guarantees allow that, but the release's named only CPU as a reason to pass 5 s, and the brief names none.
- While its only peer was paging, a stage took 94, 227 and 173 s to drain.
- Not tried: inexact models, reuse across sampling settings, the expiry of turns and of bans, a full or slow disk, SIGHUP, and the proxy's limits. Of the scenes, only `long`, `upgrade` and `resets` ran with `--keep-turns 0`.

## The checks can fail

| Sabotage | Checks that broke |
| --- | --- |
| An engine whose `Import` flips bits | Tokens, 153 of 215; survival, 9 |
| Every client sends one key, and the record names three | Reuse across keys, 68 of 68; `cached_tokens`, 84 |
| Clients skip the proxy | Survival, 32; no 503, 25 |
| Every node is frozen for 6 s | Five seconds, 25 |
| The poison is harmless | The 422, 8 of 8; later refusals, 24 of 24 |
| The record is edited | `Retry-After`, prompt refusal, one id and usage, ending in time |

Shares, the hand-off and memory broke by themselves. The limit of three processes, the 400 and the least share of reuse were not shown to fail.

## Changes to the checks

- `upgrade` had one fault while two versions served, and now has six: each version has a stage killed, a stage frozen and its gateway killed. A client with a cursor returns to the same gateway, since streams cannot resume across versions. It held with seeds 7302 and 8412.
- In the first pass `resets` lacked the CPU to judge half of its hidden resets, so it counted as not ended. With seed 7302 and more CPU it judged all 12, and held.
- The recorder had two mistakes, mended before the second pass. It hung up after 120 s on ten streams that were making progress, and it missed the earlier turn of one conversation whose prompt had two tokens.
