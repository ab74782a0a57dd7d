# The last checks

A model that wrote none of the code ran these, on a busy machine. Each names the commit that it covers.

## The final code

The checker of the next section was lost, so it was built again, outside this repository's tree. Its 32 scenes add bad requests and drains that time out. All were played once on 8e40fd22 with each of two fresh seeds, on 12 cores of a busy machine. The second seed left out the scene of ten minutes.

| Seed | Runs that pass | Faults | Requests | Completed | Tokens checked | Worst wait | `baton audit` clean |
| --- | --: | --: | --: | --: | --: | --: | --: |
| 7351 | 28 of 32 | 680 | 17,270 | 14,076 | 1,199,735 | 2.8 s | 31 |
| 2846 | 30 of 31 | 419 | 12,702 | 10,192 | 888,865 | 2.7 s | 31 |

Most other requests were refused, went to a node that was down, or hung up. 151 that could not resume were cut with their gateway or proxy, and 19 were too large for a stage. The worst wait leaves out what the next section's does, and outages of a whole stage. With no directory for 602 s and 295 other faults, no request ended in an error.

No token was wrong on sound machines. Machines made to compute wrongly were shut out within 2.4 s. Before that, 17 wrong answers completed, and 112 requests failed beside them. The only other errors were those of 68 bad requests, of which one ended six processes and none ended more.

| Run | What happened | Whose |
| --- | --- | --- |
| `cells-zones`, 7351 | A gateway had relayed a stream, and was then cut off with its zone for 4.7 s. The other cell ran on for 1.8 s. After the cut healed, the gateway launched the stream again and ran 83 of those steps, though a healthy stage still had results of them. `baton audit` flags it too | baton's, and not fixed: `cut-front-redoes-steps`. In the cut the gateway had resumed it in its own zone, so probably nothing pointed to the other cell any more. The test repeats one step in such a cut, but that its cause is the same was not shown |
| `guests-return`, 7351 | A stage was started with `--replace` 1 s after the directory returned, while the old one was still a guest. It got the name. The guest served on and had not left after 90 s. No request was hurt | baton's, and not fixed: [`replaced-guest-stays`](guests.md#two-finds-that-stay-open) |
| `wrong`, 7351 | A stream moved to a machine that computed wrongly, and started again before it had a token from it. Its position in flight ran twice | [A stated limit](../docs/guarantees.md#machines-that-compute-wrongly) |
| `upgrade-3x4`, 7351, and `upgrade-4x2`, 2846 | 78 and 49 positions of a prompt ran twice as it moved | 4184008's. Nothing had been upgraded yet |

On 8e40fd22 the checker notices all 18 spoiled records, an engine that gives a wrong token, and one that reports a step twice. It also fails two builds of baton: one that does not read a leaving stage's log to its end, and one that keeps no results for a resume.

While it was being built, about 115 runs on the commits from 0e11e2bb on found these. No token was wrong on sound machines there either.

| Find | Outcome |
| --- | --- |
| Five streams with tokens started again, as in `wrong` above | The guarantees said that only of requests with no token, and now say it of these |
| A stage was given up 0.7 s after a cut of 440 ms had healed, while it was running steps again. One ran twice | Not fixed. The likely cause is a permit that had grown to over a second, and was revoked in the cut |
| Two requests ran a step or two again just after their gateway's zone had been cut off. `baton audit` flags the one that was a resume from another cell | Counted as [the stated limit](../docs/guarantees.md#when-a-step-is-computed-again) |
| A stage whose `/readyz` is first asked with the directory away fails it until the directory returns, though it serves | Not fixed: [`first-probe-needs-directory`](guests.md#two-finds-that-stay-open). The checker now asks from the start, as an orchestrator does |
| Five requests ran positions twice in the upgrade scenes | On 4184008's nodes |

The checker was wrong too, and was corrected before the final runs. It expected answers from a gateway that was not ready yet, moved stages with no directory, started a crashed stage twice, and dated a crash too late. It flagged a stage that was paused between its permit check and its call, and a request that failed on a wrong machine's log-probabilities. It demanded that no stage be `slow` at the end.

On 8e40fd22, `go test -timeout 30m ./...` passed in a fresh clone on two cores, in 20 minutes. On 0e11e2bb, `make test-pods` passed with no failed request.

## The check of a record

Clients' requests and engines' steps were recorded on real processes while nodes failed. Every token was compared with a separate copy of the model. [The ninth check](promise-check-9.md) says how repeats are judged, and what was found and fixed before these runs.

The scenes cover a lost directory, guests, lost and flapping zones, machines that compute wrongly, tiers, preemption, cordons, cells and the upgrade. Most last 40 s, with 20 clients. All were played on c464683f, with two fresh seeds. The second seed left out the scene of ten minutes.

| Seed | Runs that pass | Faults | Requests | Completed | Tokens checked | Worst wait | `baton audit` clean |
| --- | --: | --: | --: | --: | --: | --: | --: |
| 9173 | 34 of 37 | 642 | 20,260 | 12,962 | 1,147,723 | 2.7 s | 37 |
| 4406 | 35 of 36 | 427 | 17,044 | 10,215 | 934,426 | 2.7 s | 36 |

Most other requests were refused, went to a node that was down, or hung up. 186 that could not resume were cut with their gateway or proxy. Three were too large for a stage. The worst wait leaves out first tokens, answers that are not streamed, batch work, outages of all gateways, and streams whose own gateway or proxy was frozen or cut off.

No token was wrong, and no other request ended in an error, unless a machine had been made to compute wrongly. Such machines were shut out within 2.7 s. Before that, 38 wrong answers completed, and 99 requests failed beside them.

Each of the four failed runs has one flagged request:

| Run | What happened | Whose |
| --- | --- | --- |
| `guests-return`, 4406 | A new request got 503. Just after the directory returned, a restarted stage was the guest of one gateway. The others did not use it for 3 s, until it had its name. Its two peers were out | baton's, and [fixed since](guests.md#another-gateways-guest) |
| `cells-zones`, 9173 | A gateway was cut off with its zone for over a second. It gave up a healthy stage outside, and one step ran twice | baton's, and [a stated limit](../docs/guarantees.md#when-a-step-is-computed-again). The checker excused 27 more such steps |
| `guests-all`, 9173 | All gateways were killed 5 ms after a stream ended, and its last token was lost. The resume came 7 s later, and ran that step again | A stated limit too: an ended stream's results are kept for 5 s |
| `upgrade-3x4`, 9173 | A prompt moved off several slow stages at once, and 220 positions ran twice | 4184008's. No gateway or stage had been upgraded yet |

One later change to the comparing of engines, c3baefb1, is in 9d6495ed. Only four scenes were played there, with seed 6621. `wrong`, `wrong-churn` and `everything` pass. `guests-churn` fails as `guests-all` did: one resume came 5.4 s after its stream had ended, and ran the last step again.

The checker can fail. On c464683f it notices all 18 spoiled records, an engine that gives a wrong token, and one that reports a step twice. It also notices a build of baton that does not read a leaving stage's log to its end.

## Ten minutes with no directory

On c464683f, 15 stages and five gateways were cut off from the directory for over 600 s, with 279 other faults. Only two of the gateways were ever hit, so most of each jury lasted. Of 4,469 requests, 3,912 completed and none ended in an error. The rest hung up, or met a gateway or proxy that was hit. All 332,017 checked tokens were right, the worst wait was 2.7 s, and the audit was clean. It counted three failovers, of 1,052, that no known fault explains.

## Upgrading from 4184008

A cluster of 4184008 had three members and two proxies, and a gateway and a replica on each machine. Twenty clients sent completions, chats, tool calls and responses: directly, through a proxy, and with their own resumes. The proxies were upgraded to c464683f first, and then each machine, in the order of [the guide](../docs/guides/upgrade.md). Signals stood in for systemd.

| Machines and stages | Seed | Completed | Failed | Turned away | Tokens checked | Requests with a step run twice |
| --- | --- | --: | --: | --: | --: | --: |
| 3 by 4 | 9173 | 374 | 0 | 52 | 30,375 | 1, as above |
| 3 by 4 | 4406 | 319 | 0 | 62 | 24,088 | 0 |
| 4 by 2 | 9173 | 547 | 0 | 68 | 43,512 | 0 |
| 4 by 2 | 4406 | 554 | 0 | 57 | 41,439 | 0 |

There was no load balancer, so clients went on sending new requests to the node under upgrade, which turned them away. The new members opened the old folders, and no epoch fell. The new `baton audit` read both versions' records together, and was clean.

In earlier upgrades, to 198eceef and 4f6cc067, the old key file gave the same token. Twenty traces from before the upgrade had all their fields after it.

What 4184008 shipped also passes its own tests against ef960d07:

| From 4184008 | Result |
| --- | --- |
| Its three examples, one of which is the program of its manual | Pass |
| Its `Example` functions, in a module of their own | Pass. The client's are only compiled |
| Its Python engines, with the old `baton_engine` and with the new | 21 of 21, each time |
| Its Llama engine, likewise | 15 of 15, each time |

## What judges each promise

The witness is a second program like the check of a record. It uses the Go API.

| Promise | Judged by |
| --- | --- |
| The same tokens, and none dropped, repeated or changed | Both |
| No step runs twice | Both. Only the record judges resumed requests. For 78 positions on c464683f, and 46 on 8e40fd22, it took baton's word that a repeat was a rebuild |
| No reply from an older epoch | Neither sees frames, so the record takes `baton audit`'s verdict. The witness goes by whose result was used |
| Every request ends within 30 s of its last progress | Both |
| The next token within 5 s | Both |
| Refusals are quick, and 503 comes only in an outage | The record. It does not judge whether a 429 was needed |
| A machine that computes wrongly is shut out | The record |
| A request cannot raise its tier, and a completed one is billed exactly | The record |
| An inexact model's seen tokens never change | The witness |
| Kills bar no prompt, and a bad request ends at most eight processes | The record, on 8e40fd22, with one bad request at a time |
| Cells of their real size | Neither. The record's have two replicas each |
| Six hours without the directory | Neither. The record's longest run is ten minutes |
| Batch work ends after ten minutes with no progress | Neither |

## Bad requests, with the earlier checker

`bad-crash` passed on 33a2d1e2. On a commit before that, one scene had failed.

**`bad-churn` was baton's fault.** Two copies of one request each made the engine exit at their 19th token. After the first token, each copy has its own count. The first ended four of six replicas. The second had ended only one when it was given the last, so nothing held it back. Later an engine that crashes some tokens late emptied another stage. Ten new requests got 503. No accepted request failed but the bad ones. That was not fixed then, and the scene has not been played with two copies since.

## The witness

On 198eceef, 24 of its 28 scenes pass. None has a wrong token, a step run twice or a reply from an older epoch.

| Scene | Why it fails |
| --- | --- |
| `hang` | Two streams wait 23 s, which is `hung-call-holds-bystanders` |
| `exit-restarts` | One request ends four processes of a stage with three replicas, as on 4184008 |
| `panic` | The request is tried five times, on all three replicas. That is the documented rule. No process ends and no other request fails, but the scene allows fewer tries |
| `slower` | One stream waits 7.2 s after a kill, with calls of 400 ms, in a fleet so full that it refuses more requests than it completes. It was not traced, so overload is only the likely cause |

The witness as first written also fails `mixed`, `permit` and `directory`, of eight scenes tried. It assumes that a state never runs again after a handover, but baton keeps that state as a standby. In all four requests that were traced, the gateway moved the stage off its replacement just as the old state ran again. The figures above are from the version that allows a state to return after such an order.
