# The twelfth check of the promises

A model tester, who wrote none of the product, tried drafts, resumes, restarts and the proxy's refusals on real processes.
The runs had eight cores of a host that other work had filled, so no wait here is a measurement.
The builds were from 4e7b5080 to 07e5895b. The comparisons are with 0e34b312.

## One regression: a second bill

Since eca213c6, the proxy passed on a refusal if the gateway of an unanswered try had died. A relay in front of one gateway passed its pulse
and lost one reply. Once that request was in the gateway's usage file, the gateway was killed. The other gateway was full.

| Build | The client gets | Bills after a retry at the same proxy | At another proxy |
| --- | --- | --: | --: |
| 0e34b312 | 200, once there is room | 1, with no retry | 1, with no retry |
| 4e7b5080 | 429 | 1 | **2** |
| 07e5895b, the fix | 200, once there is room | 1, with no retry | 1, with no retry |

`TestAGatewayThatDiesWithItsReplyCausesNoSecondBill` failed 30 times of 30 before the fix, and never on 0e34b312. The window is narrow:
45 random kills in an overload, half of them with 3% of packets lost, showed no refusal that was billed.

## The same answers with drafts

Each request first went to a fleet with no drafts and no faults. It then went again and again through a proxy, while stages and gateways were
killed, frozen and drained. Text, tokens, finish reason, usage and bill had to agree. About half of the requests had a stop string from the middle
of their own answer, and a fifth had several choices.

| Fleet | Faults | Answers, all the same | Drafts kept |
| --- | --: | --: | --: |
| Fake, with standbys | 13 | 220 | 38% |
| Fake, a pool of nameless stages | 18 | 360 | 42% |
| Fake, nine times killed whole with its directory | 14 | 203 | 43% |
| Fake, overloaded | 18 | 701 | 43% |
| SmolLM2-135M in `baton-gguf`, with temperature and a penalty | 22 | 416 | 71% |
| The same, chats with JSON grammars, penalties and `min_p` | 18 | 331 | 64% |
| The Python example, made to declare `overlaps` | 12 | 56 | It has none |

No accepted request failed. There were 147 refusals in the overload and 13 in the restarts, and none was billed. Nor was any of 79 refusals in bursts of requests
with four choices. `baton audit` objected once, to a step of a stage that was frozen for seconds. It had no list of faults, and `--partial` excused that step.

## The record

There were 25 runs of [recordcheck](../test/recordcheck/README.md), with 10,482 requests, 846,837 checked tokens, 7,317 matching bills and 414 faults.
They had cells, guests, tiers, zones, restarts of everything and no directory. Eighteen were clean. Twelve had `--drafts 8 --repeats 90`.
For those, a copy of the checker learned the rule of `--repeats`, and only the audit judged steps, since `recmodel` offers no drafts.

| Promise | Result |
| --- | --- |
| The same tokens, no reply from an older epoch, every accepted request completes | Kept |
| No step runs twice | Broken in two runs, where a zone or a machine was cut off with its gateway. That is `split-runs-stream-twice` and `cut-off-zone-redoes-step`. In three more runs of such cuts on each build, the checker noted 64 breaches, against 72 on 0e34b312 |
| Each bill | None was doubled. One had no cached tokens where its reply said 256. A cut-off gateway had computed that prompt, and the client had resumed with no token. The bill follows the manual's rule |
| The next token within 5 s | Three waits were 8 s, in a run whose gateway and directory were starved. Seven streams waited about 11 s when all gateways restarted with no directory. Neither was traced to its end |
| A request is answered within 2.5 s, and a stream is never silent for 2 s | Two answers and four keep-alives were late |
| A 503 only if a stage is missing | 34 came from gateways that were starting, after a restart of everything or with the directory away or just back. 0e34b312 gave one such 503 in two runs |

## Not tried

`make promises`, an upgrade, drafts with tools or a faulty machine, and cells of the real size. The zone runs had standbys on small memory,
but nothing showed that one was loaded during a resume's search, or that a Python export ran beside a call.
