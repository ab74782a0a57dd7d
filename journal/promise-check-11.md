# The eleventh check of the promises

A model tester, who wrote none of the product, tried the book of answers, shared prefixes, the queue and transcripts on real processes.
The runs had six cores of a host that other work had filled, and processes stalled for up to 5 s, so no wait here is a measurement.
The builds were from c1bf4e47 to a49f2a64.

## What it found

| Find | Also in ea9b975e | Outcome |
| --- | --- | --- |
| **Sound stages gave wrong answers after a faulty machine had been found and removed.** A later stage had cached a long prompt. A faulty first stage sent it the first half again, and it replaced only those chunks. Only the last chunk's checksum was compared, so three requests of three were wrong | Yes | Fixed in f1832005. The same script then had no wrong answer |
| The simulator could not see that, since its state depends only on its last word | Yes | It now notices such a join in a checked model |
| Requests that only waited in a lost gateway's queue got 502 after 30 s: 7 of 10 | No: 429 at once | `queued-request-fails-with-its-gateway` |
| A request for several choices got 429, and was billed for whole answers that had run while the others waited | No choices | Choices no longer wait. The rest is `refused-choices-are-billed`: 307 tokens in 20 refusals |
| recordcheck never confirmed the first start, so all its nodes were guests. Its engine could not fork | The same harness | Both mended. Earlier runs covered named nodes only if `BATON_NEW_CLUSTER` was set |
| The scenes still demanded a 400 for `"n": 2` | No | They now ask for 17, and for 2 in a resumable stream. Not played since |

The first find began with random runs, in which a stage went wrong under shared prompts. In three of 63 such faults, a request
completed wrongly after the conviction. Those three were not traced, and 88 more faults before the fix showed none.
The script came from reading how chunks are joined.

## Faulty machines

| The engine | Result |
| --- | --- |
| Goes wrong in every output, or in its state too, with one, two or three machines | Found within seconds. Its streams failed as `diverged`. It stayed out after a restart with no directory, and when it alone came back from a power loss |
| Has a wrong import, export or fork from its start | Its stage exits |
| Is wrong only in chunks of over 32 positions | Not found in 20 s, and 22 answers were wrong. The guarantees exclude that |
| Begins to fork wrongly while it runs | Not found in 12 s. The guarantees named only imported state, and now name forked state too |
| Made tokens that a client missed, and was found before the resume | In 160 resumes, after hang-ups, kills and restarts of all gateways, each had right tokens or got `diverged` |

Answers that completed before the check were wrong in most runs, as the guarantees say. Faults on one input in 1,000 and other weights were not played.

## Shared prefixes

Six runs had 50 clients on three documents, with three keys, salts, batch work and hang-ups. Prompts parted at and beside the edges of blocks.
Five had kills, freezes or drains, and no fork failed in any. All of 98,000 tokens were right, a new salt
found nothing cached, and nothing was live afterwards. With `--memory 32MiB`, a stage's anonymous memory peaked at 55 MiB, where the manual allows 68.
Its whole resident size, with the program's own pages, reached 77 MiB. Activations larger than the state were not played.

## The queue

Of about 2,500 requests with one choice, direct and through a proxy, none was billed twice or billed though refused. That includes a
gateway's drain, kill and freeze. Requests that hung up left nothing live. A key of weight 3 got 33 answers to another's 15, and 101 to 61 through the proxy.
Priority got 133 to standard's 47 through the proxy. The direct run of tiers was starved, and gave 11 to 9.
A refusal takes 2.1 to 2.3 s, which is close to the 2.5 s after which a resuming client leaves. On this host four took longer.

## The record

There were 34 runs of [recordcheck](../test/recordcheck/README.md), with 12,069 requests, 661,976 checked tokens, 7,163 matching bills and 604 faults.
All came after transcripts. Nine had only guests. The self-test passed.

| Promise | Result |
| --- | --- |
| The same tokens, no reply from an older epoch, and each bill | Kept |
| No step runs twice | No new kind. Seven positions were flagged, in two runs of `memory-hops`. Each was the first of a rebuild, and passed all stages alone, which the checker takes for a second lap. The client had long had their tokens, and the audit did not object. The checker was left as it is |
| Every accepted request completes | Twelve got the 502 above |
| The next token within 5 s | 25 waits were longer, in two runs whose processes stalled for 2 to 3 s at a time |

The scenes `full`, `restless`, `gateways` and `smooth` held 19 promises, with 5,619 requests, and left seven untried. Three broke:

- `bad-requests`, by the stale check above.
- `commands`: a gateway drained for 45 s, while it finished slow streams that could not resume.
- `cut-off`: a gateway accepted a resume 6.0 s into a partial cut, while it refused other requests, and cut it 0.8 s later. That was not traced.

Of 400 fresh seeds of the mode `flaws`, 880303 failed a request needlessly, with or without the simulator's new rule.
