# The sixth check of the promises

Juries, cells, cordons and the judging of bad requests by evidence landed together. A model that wrote none of them recorded clients' requests and engines' steps on real processes, and judged the records with its own code. `baton audit` gave a second opinion. Most runs lasted 40 s, on two cores of a busy host, so their waits are no benchmark.

The scenarios for a lost directory and for bad requests were written from the promises, before reading the code. Against dbb451e, eight of the nine that take the directory away failed, and so did four of the five with bad requests.

No token was wrong unless a machine had been made to compute wrongly.

## The fifth check's steps that ran twice were rebuilds

The checker called a repeat a second run if the next stage had not yet begun on the first result. But that result may wait in the reader's queue. In the three cases after the gateways' cut, the answers were not streamed, so nothing showed that the gateway already had the token.

Each activation now ends with the time of the call that made it, and four bytes that make this mark vanish in baton's checksum. The reader writes down whose output it used, and gateways write down when they decode each token. The five scenarios were played again, with other draws of their faults. Hundreds of such repeats turned out to have had their first result used, at last stages too. The old records have no marks, so for those the evidence is their traces.

If the reader itself moves or is rebuilt before it begins, no engine can tell whether it had the result. The audit decides those, and the same goes for a starved gateway that decodes late. Many runs have none, and the worst had 19. With the rule removed that reads a leaving stage's log to its end, four of four runs still failed by the outside rule alone.

## What was found

| Find | Outcome |
| --- | --- |
| Gateways and stages with no directory and no clients ran 21 streams for 7 s beside their resumes | Fixed before juries landed |
| After a wipe, a roll call was lost with its connection, and most stages had no jury for 10 s. A second outage then stopped every stream, and steps ran twice | Fixed |
| A resume at a gateway that alone had no directory [ran a step twice](bugs/stale-gateway-redoes-steps.md) | Narrowed to `stale-gateway-redoes-step` |
| A crash three calls after its cause ended every busy replica, up to ten processes, and once an innocent stream. Before, it ended up to 32 | `late-crash-ends-many` |
| A flood at one small cell had the other refuse about 20 of its own requests, in two of three runs that checked it | `flood-fills-other-cell`. The simulator shows it if the flood's answers are longer than earlier ones |
| An emptied, cordoned host got streams when its peers had no memory | Intended, and now in the guide |

The simulator's seed 3809 also let a stream go 42 s with no progress. A replacement had taken over earlier results, and the gateway counted the next one's rebuild of them as new. It now records those results.

## Ten minutes with no directory

At e4cc43d6, 36 stages and five gateways were cut off from the directory for 610 s. There were 243 other faults, among them 23 kills, pauses, cuts and drains of stages or machines, and two gateways' deaths. Of 5,994 requests, 4,348 completed and none ended in an error. The rest hung up, or went to a dead gateway or a stopped proxy. All 371,017 checked tokens were right, the worst wait was 3.1 s, and the audit was clean. Processes that were started again did not serve until the directory returned.

An earlier run with no quorum, at c3fcb414, had a clean audit and no failed request either. The checker failed it, because stages never showed as ready. A stage that is first probed during an outage cannot ask a gateway. The harness now probes from the start, as Kubernetes does.

## Leads with no test

- A gateway that got its name 25 ms before an outage had no jury, and its lease lapsed.
- When a second cluster has given out a held name, the working holder exits with no handover once they meet. The audit then compares the two clusters' epochs, and reports a broken promise.
- The audit excuses steps that run again after a hang-up, so it missed the stale gateway.

## Not checked

Cells had their real size in one run of 320 stages, and otherwise two replicas each. No run judged shares between versions, or what `status` says in an outage. The 75 scenarios were never played together on one commit.
