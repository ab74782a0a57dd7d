# Fresh seeds on the changes since ea9b975e

To replay a seed, use `make sim SEED=n`, with the mode if one is named. Seeds shift as the code changes.

## On f102f053

12 of 300,000 failed, or one in 25,000. [The last release](checks-after-95bd87c2.md#fresh-seeds) failed 30 of 311,100. None gave a wrong token, or a reply of an old epoch. The seeds ran in batches from 200100000.

| Mode | Seeds | Failed |
| --- | --: | --: |
| None named | 250,000 | 9 |
| `cells`, `tiers`, `juries`, `resumes` | 7,000 each | 0 |
| `flaws`, `drafts` | 6,000 each | 0 |
| `prefixes` | 4,000 | 2 |
| `tickets` | 4,000 | 1 |
| `forks` | 1,500 | 0 |
| `troubled zones` | 500 | 0 |

Each failure but the last of `prefixes` was also replayed on 298d1883, to judge the last changes. A pass there proves little, since the seed's faults may differ.

### New kinds

The first is fixed. The others have no test.

**205624283: a new stage is never admitted.** A stage's only replica was replaced. The simulator revoked the newcomer's permit 1 ms before its last answers for the book arrived. The review that followed left it out as unreachable, and its return brought no other review. Two streams failed after 30 s. A probe in `signAndJudge` confirmed this. The rule came with the book (20d49bde), so it is new since ea9b975e, and older than 298d1883, where the seed has other faults. `reviewBook` now stays waiting while an unjudged newcomer that has told its pages is out of reach. The seed then passes, and seeds 0 to 399 keep their digest. Its test replays that seed, so it will lose its meaning when seeds shift. This is the product's only change since f102f053.

**200105653: a successor that becomes a guest never gets its proof.** A stage that was replacing another already served as `NAME/incoming` when a split of 2.3 s ended its lease. It became a guest with one undelivered result. It then traded `NAME/incoming` but claimed `NAME`, so the directory proved nothing, though nobody else had had the name that it left. The stream failed after 30 s. This follows from 1cea0ff3, which has such a stream [fail rather than repeat a step](results-of-an-old-epoch.md#a-freed-name). The seed passes on 298d1883. By its code, a real node claims both names, and has the proof only if the temporary one comes first.

**`tickets` 205300332: a retry misses a try in another cell.** Two gateways, each alone in its cell, were cut from each other for 2.3 s, and one from the directory too. A client gave up its try at one, and retried at the other. The first try ran to its end meanwhile. The retry's gateway got no answer from the first, did not ask that cell's stages itself, and ran the steps again 0.3 s later. Why it did not ask them was not traced. It is like `two-retries-run-in-two-cells`, but needs no near tie. On 298d1883 the seed has other faults, and passes.

**204517931: results pass a stage's memory limit.** The simulator revoked a stage's permit, so it kept its bindings for their results. New bindings came on top, and results alone reached 675 KB, where the limit was 597 KB. It held up to 15% too much, for under half a second. Which claim should have been refused was not traced. It fails on 298d1883 too, and the last release had a seed with the same message.

### Known issues

The first four fail on 298d1883 too.

| Seed | What happened | Issue |
| --- | --- | --- |
| 200101188 | The only stage was cut from one gateway for 1.8 s, while the other reached it. A peer joined, and ran that gateway's steps in flight again | `stage-of-other-gateway-redoes-step` |
| 205606658 | Four kills in a row hit one request at one position, and it ended with an error | `kills-end-request` |
| 205600381 | A stage's only replica hung for 23 s, and its successor was killed 2 s later. One request was suspected of both, was kept off the third process, and stalled | `hung-call-holds-bystanders`, `two-kills-hold-request` |
| `prefixes` 207400113 | A bad request in a crowd with one prefix: 18 processes ended, and three bystanders failed | Listed as not traced. This seed was judged by its endings |
| `prefixes` 210700149 | The same message, with a bad request | Likewise |

### False alarms

The checker was not changed.

| Seed | What happened | On 298d1883 |
| --- | --- | --- |
| 200124842 | A request had asked for no cursors, so its stage rightly freed its results after a handover. Its gateway was killed, and the simulator's client resumed all the same. The checker assumes cursors if a gateway never recorded the end. With cursors, the seed passes | Passes |
| 201224594 | Such a request again. A halting stage rightly left no result for it, and the client resumed without its last token. With cursors, the seed passes | Fails |
| 203410229 | A stage was cut from the other stages. After 80 ms of lost and reordered frames, its link to the only gateway was silent for 3 s. So the repeat was allowed. The checker knew only of the 80 ms, which were over before that step began | Fails |

## On 298d1883

Five of 83,500 failed. 60,000 ran from 90000000, and the rest by mode from 91100000.

| Seed | Cause |
| --- | --- |
| 90034630 | No fault of the product. The simulator's window of one byte makes grants of two bytes, which used up its limit of events |
| `prefixes` 91701969 | Known: a bad request in a shared prefix fails its bystanders |
| `juries` 91302540 | A false alarm of the audit, [since mended](results-of-an-old-epoch.md#a-freed-name) |
| `tickets` 91801918 | New, and partly mended: [`two-retries-run-in-two-cells`](bugs/two-retries-run-in-two-cells.md) |
| `drafts` 91600424 | A false alarm of the simulator's engine, [since mended](several-tokens-a-pass.md) |
