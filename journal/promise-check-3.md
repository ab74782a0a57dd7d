# The third check of the promises

The promises were listed afresh from the brief, the contract, the README and `docs/`, apart from the code's authors, and judged against records of what clients sent and got back.
The first pass ran on 2760fa3, and the second on 9814ffd. The scenes had 8 cores. Each other run had 4, except that `mixed`, `handoff`, `overload` and one `paging-memory` had 2 in the second pass.

## Method

`referee scenes` judges [27 promises](../bench/referee/scenes/README.md#promises). The recorder of [the second check](promise-check-2.md), which is not kept, played its six runs again, and these new ones, all through the proxy:

| Run | Load | Faults |
| --- | --- | --- |
| wide, with each `--standby` | Activations of 2,048 bytes and state of 256. 36 clients, and prompts of up to 6,000 tokens | 19, among them a stage lost with a holder of its standbys, with its heir, with a gateway, and with a source that is killed, frozen or moved |
| paging-wide, with and without a disk | That model in 16 MiB a stage | As in paging, and two losses of neighbours |
| chunks | Prompts that end where a stored chunk does, with and without enough memory | 13, mostly at the last stage |
| handoff | Six prompts of 8,000 to 20,000 tokens, at 200 µs a position | Gateways drained, killed and frozen, about every 4 s |
| full-gateway | 160 clients, and `--max-generations 50` | The same |
| mixed | Three prompts of 20,000 tokens among eight of 50 | A kill, a freeze and a move |

Paging runs are now held to 5 s between tokens, and may not stall. The bounds on a gateway's drain (3 s), a stage's drain (20 s) and shares are this check's own.

## Results

The first pass had 28 runs of the recorder with 245 faults, on seeds 9521, 9622, 9701 to 9704 and 9824. The second had 11 with 86, on 9824 and 9825, and on the seeds that had failed.

| Promise | First pass | Second pass |
| --- | --- | --- |
| The scenes' 27 | Held: seed 9521, 12,637 requests, 302 faults | 26 held: seed 9826, 12,180 requests. **`survives` broke**, 8 of 7,250 |
| Tokens equal a failure-free run, and the audit is clean | Held: 35,803 answers | Held: 9,167 |
| Accepted requests complete, whole and with one id | Held | Held |
| No wait between tokens is over 5 s | **Broken** once in 28,200: 6.86 s in handoff. Fixed | **Broken** 13 times in 7,252, all in one paging-memory: 7.61 s |
| A short prompt's first token comes within 5 s | **Broken** in mixed, on 2 of 5 seeds: 7.73 s. Fixed. Also 5.50 s in overload, across two faults | Held |
| A gateway hands off within 3 s | Held: 0.91 s | **Broken** in 5 of handoff's 8 drains: 6.84 s |
| A stage holds no more than `--memory`, sampled every 250 ms | Held | Held |
| A drain does not wait long for a full peer | Held: 10.96 s | Held |
| A refusal comes within 1 s with `Retry-After`, and none is a 503 while a gateway serves | Held: 366,156 | Held: 101,444 |
| Nothing is reused across keys, and `cached_tokens` is true | Held | Held |
| Weights of 3 to 1, and a light key | Held: 2.72 and 2.85, and never refused | Not repeated |
| A poisonous request gets 422, and harms no other | Held | Not repeated |

With an engine whose `Import` flips bits, wide had 84 wrong answers of 136 and 6 failures, so those checks can fail.
The late first tokens were found by reading the record. The recorder judged only those far from a fault, and judges all short prompts in the second pass.

## Fixed between the passes

- A long prompt that failed over to its standby stayed ahead of all other prompts, so one freeze held up short ones on a healthy route.
- A draining gateway handed off a stream that had just resumed, which then read its prompt again.

## Left

- **An innocent prompt was convicted** in `mayhem`. Two holders of stage 3 were killed 0.23 s apart while it was read. It got 422, and so did seven later requests. [The guarantees](../docs/guarantees.md#bad-requests-and-bad-engines) allow this if the second death came in its solo call, which the record does not show. The scenes have no such excuse, and were not given one.
- **Turns without a disk** passed 5 s on 2 cores, when a gateway's drain, the other's death and a stage's kill came within 7 s. The guarantees excuse it. The worst wait on 4 cores was 2.31 s, and one run of 2760fa3 with that seed on 2 cores had 3.01 s.
- **A gateway's drain waits for resumed prompts,** even those whose client has no token yet. That is the price of the second fix, and `http.md` says so.

## Tests changed since 0a7693a

| Change | As strict? |
| --- | --- |
| The modest client's 4 rows became 14 | Yes. The old cases are there, at the same or a tighter limit |
| A full gateway comes before one that cannot serve | Stricter: no 503, where one was expected |
| The newcomer's first tokens | Stricter: 750 ms, from 850 |
| The simulator lost its excuse for crowded memory, and checks `--memory` | Stricter. It allows two chunks over a limit of under 32, which the documents do not mention |
| The simulator draws large logs, and prompts of whole chunks | Wider, but an old seed may no longer replay the same run |
| `cursorsUntilCut` takes an empty body | Yes. Its earlier caller still counts three cursors |
| Pulse lines, renamed fields, mutants' patches, a mock that reads its body, and a collection before the soft limit's test | Yes |
| The simulator waits for a stage that hangs after the last client left | **Looser.** In those runs every stage gets longer than 10 s to free its state |
| `TestBenchReplaysATrace` retries refusals | **Looser.** It no longer shows that nothing is refused. On 2 cores the old form failed 0 of 20 runs, and 2 of 20 under the race detector, where first tokens took 2.5 s and refusing was right |

## Not tried

Separate machines, inexact models, a full or slow disk, cuts of the network with large logs, the tenth of memory kept for a lost machine, `Baton-Cursor: stay`, the expiry of turns and bans, and the proxy's limits.
