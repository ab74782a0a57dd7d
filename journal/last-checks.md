# The last checks

Someone who wrote none of the code ran these, on a busy machine. Each names the commit that it covers.

## Upgrading from 4184008

A cluster of 4184008 had three members and two proxies, and a gateway and a replica on each machine. Twenty clients sent completions, chats, tool calls and responses: directly, through a proxy, and with their own resumes. The proxies were upgraded first, and then each machine, in the order of [the guide](../docs/guides/upgrade.md). Signals stood in for systemd. Every token was compared with a separate copy of the model.

| To | Machines and stages | Completed | Failed | Tokens checked | Steps run twice |
| --- | --- | --: | --: | --: | --: |
| 198eceef | 3 by 3 | 523 | 0 | 39,688 | 0 |
| 198eceef | 4 by 2 | 827 | 0 | 68,210 | 0 |
| 4f6cc067 | 3 by 4 | 398 | 0 | 36,805 | 0 |

The checker rejects the third run, because new requests stopped 1.5 s before the last machine was back.

The clients did a load balancer's job: a new request that the node under upgrade turned away went once to another. That happened 70 times in the second run.

The new members opened the old folders, and no epoch fell. The old key file gave the same token. Twenty traces from before the upgrade had all their fields after it. The new `baton audit` read both versions' records together, and counted the same 523 completed requests as the clients.

What 4184008 shipped also passes its own tests against ef960d07:

| From 4184008 | Result |
| --- | --- |
| Its three examples, one of which is the program of its manual | Pass |
| Its `Example` functions, in a module of their own | Pass. The client's are only compiled |
| Its Python engines, with the old `baton_engine` and with the new | 21 of 21, each time |
| Its Llama engine, likewise | 15 of 15, each time |

## What judges each promise

The check of a record sees what clients sent and got, and each step that an engine began. The witness is a second such program, which uses the Go API.

| Promise | Judged by |
| --- | --- |
| The same tokens, and none dropped, repeated or changed | Both |
| No step runs twice | Both. Only the record judges resumed requests |
| No reply from an older epoch | Both, by whose result was used. Neither sees frames, so the record also takes `baton audit`'s verdict |
| Every request ends within 30 s of its last progress | Both |
| The next token within 5 s | Both |
| Refusals are quick, and come only under overload or in an outage | The record |
| A machine that computes wrongly is shut out | The record |
| Kills bar no prompt, and a bad request ends at most eight processes | The record |
| An inexact model's seen tokens never change | The witness |
| Six hours without the directory | Neither. The record's longest run is ten minutes |
| Batch work ends after ten minutes with no progress | Neither |

## Three failures of the record's check

**`bad-churn` was baton's fault.** Two copies of one request each made the engine exit at their 19th token. After the first token, each copy has its own count. The first ended four of six replicas. The second had ended only one when it was given the last, so nothing held it back. Later an engine that crashes some tokens late emptied another stage. Ten new requests got 503. No accepted request failed but the bad ones. This is not fixed.

**`bad-crash` was the checker's.** After kills, it sends the prompt again and demands an answer. But that client could hang up like any other, and did so after 19 right tokens. It now reads to the end.

**`cordon-full` was the checker's too.** A token has no room for a mark, so the checker tells which result was used by when a gateway spelled it. It took another request's spelling of the same 16-bit token for this one's. It now finds the one gateway that spelled the whole answer. `baton audit` agrees that no step was redone.

The same guess could also hide a step run twice, by accepting a spelling from before the step. With that mended, a run that had shown 28 requests with repeated steps shows 31. Three other excuses were narrowed: for long drains, for tries at a frozen gateway, and for a lease that lapses when all gateways are lost. So earlier passes were judged a little more kindly.

## Fresh seeds, with the stricter checker

Only four runs were played on 33a2d1e2, with seed 5209. `everything` and `resumes` pass. Two fail with steps run twice, though all tokens were right. Neither was traced.

- **`guests-all`:** 18 requests, after all gateways were killed while the directory was away. The stages were neither paused nor killed. The checker used to excuse this.
- **`cordon-full`:** two requests, beside a gateway's drain in a full fleet. This may be the checker's guess again.

On that commit the checker still notices both planted bugs and all 18 spoiled records, and `bad-crash` passes with its old seed.

## The witness

On 198eceef, 24 of its 28 scenes pass. None has a wrong token, a step run twice or a reply from an older epoch.

| Scene | Why it fails |
| --- | --- |
| `hang` | Two streams wait 23 s, which is `hung-call-holds-bystanders` |
| `exit-restarts` | One request ends four processes of a stage with three replicas, as on 4184008 |
| `panic` | The request is tried five times, on all three replicas. That is the documented rule. No process ends and no other request fails, but the scene allows fewer tries |
| `slower` | One stream waits 7.2 s after a kill, with calls of 400 ms, in a fleet so full that it refuses more requests than it completes. It was not traced, so overload is only the likely cause |

The witness as first written also fails `mixed`, `permit` and `directory`, of eight scenes tried. It assumes that a state never runs again after a handover, but baton keeps that state as a standby. In all four requests that were traced, the gateway moved the stage off its replacement just as the old state ran again. The figures above are from the version that allows a state to return after such an order.
