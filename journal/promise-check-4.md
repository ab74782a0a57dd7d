# The fourth check of the promises

A model that had written none of the code checked it against the documents, on one busy host.

## What is promised, and what tries it

[The scenes](../bench/referee/scenes/README.md) list the promises. These are new since the release, or rest on a new mechanism.

| Promise | Tried by | Could that show a fault? |
| --- | --- | --- |
| Drains, moves, resumes, slow calls and full memory redo no step | The scenes `smooth` and `crowded`, whatever cause the record gives | The release fails `smooth`, with 2 steps |
| Two or three faults end no innocent request | `unlucky`, and `TestThreeLostReplicasEndNoRequest` | Both failed before the fix below |
| A revoked key finishes what it began, and starts nothing | `keys` | The release fails it |
| Paced copies keep the 5 s promise for long contexts | `heavy`, where a rebuild took about 15 s | Not shown |
| A gateway that hears no stage lets go in half a second | `gateways`, which allowed 2 and 5 s before | Not shown |
| A bad request ends at most four processes | The simulator, and engines that can be made to fail | See below |
| Other weights share no state | `engine_test.go`, and a Python engine with no `settings` | Nothing was added |

## Faults that were fixed

**Three lost replicas ended innocent requests.** A death during a trial counted at every stage, so the third loss struck once for each stage that was in a call. That ended the request in 15 of 100 simulated runs, often with 422. On real processes it failed 63 of 320 requests, most by barring their prompt. Now [each stage counts alone](strikes.md), and both figures are 0.

**The canary gave one request's activation to a state with other sampling.** An outside model that checks its inputs saw that. The canary now keeps the sampling.

**An heir's new standby passed for ready while it was empty.** An heir releases nothing until it has caught up, so its standby was told that it had everything. In `long`, the heir was then judged slow, and the stage went to a holder that had to rebuild 71,000 positions. That began a wait of 12.8 s beyond the prompt's time. The simulator shows the empty standby, which is mended.

The faults of `long`, `full` and `mayhem` were [traced later](three-scenes.md).

## Faults that are open

| What happens | Evidence |
| --- | --- |
| A state whose `Export` ends the process does so for each new standby, since the tokens in between clear its strikes | 87 and 72 processes for one stream of 300 tokens, simulated. Counting deaths during unfinished copies only brought that to 7 and 15, and was not kept. Exports need trials of their own |
| A prompt that is bad at several stages ends four processes of each | Up to 16 with four stages, simulated; 10 before the fix above |
| With three replicas, a request that ends processes takes all three holders of a stage | Other streams waited 2.4 s for a supervisor. The release stopped after two holders, and convicted by chance. Surviving two faults costs this |
| The strikes of different streams add up against their common prompt | Once on real processes: six holders of a stage died within 3.6 s, and a new request was barred, though no stream had failed |
| A stage with no `Settings` checks its peers' weights only when it starts | Read from the code, not run: one that wakes from a freeze claims its name again unchecked |

A cable that cannot carry the state as fast as prompts make it leaves long contexts exposed. With 300 Mbit/s, 2 KiB a position and prompts of 80,000, a simulated power loss cost up to 4.3 s, against 0.23 s at 1,000.

## Tests that were changed

| Test or judge | Was the old one wrong? | Is the new one as strict? |
| --- | --- | --- |
| The excuse of hung engines | Yes. Two exits anywhere excused any stall, and one hang of the only engine none | Now. One hang with no other fault no longer excuses a stall |
| The excuse of a framed request | Obsolete, with four strikes | Now. It took any four deaths or slow calls in the cluster, and takes four losses at one of the request's own stages |
| The slow start, on twelve seeds | Yes. The release passes 2 of them, with a mean of 979 ms; it is now 961 | Now. Its mutant had come to survive, at 1,045 ms, so the newcomer's load is judged directly. No run may pass 2 s |
| `TestDrainTakesItsTime`, `TestRepairsGoBeforeNewStandbys` | Obsolete. They judged mechanisms, and put no limit on a wait | Now. Their workloads are back, with limits on waits, which went from 20 to 16 ms and from 1,457 to 823 |
| The budget's tests, and `TestHolderNeedsStandbysBeforeItRefusesWork` | Obsolete, with their code | Yes. The mutants of the rate and its feedback are caught |
| The cable and the goodput, on several seeds | Their authors found that they passed by the seed's luck | The limits are the same for the mean. One run of the cable may take twice as long |
| `TestARebuildKeepsItsMemoryUntilItEnds` | Its set-up could time out | Yes. It judges the same |
| `TestAResumeThatEveryGatewayRejectsEndsAtOnce` | Yes. It demanded the fault of an upgrade | Yes. A 422 still ends at once, and a lasting 409 after 30 s |
| `TestStuckModelLosesItsRequests` | Yes. It demanded a step twice | Yes for steps. Streams in a stuck call now wait for it, as documented |
| The takeover only from an owner out of touch | Obsolete | Yes. A stream that stays open must still complete |
| Poison costs three processes, now four | Changed with the promise | No, by one process |
| The checker's redone steps | It accepted any loss as a cause | Stricter. It also judges resumes |
| The mutants | Their code moved or went | Each that went lost its mechanism too. Six were run |

The hung engines' excuse later came to count the time in which no gateway reached a stage, which the promises allow.

## Runs

| What | Result |
| --- | --- |
| `make promises`, seed 4101, before the new scenes | All 27 held, over 12,091 requests and 302 faults |
| Seed 4303, before the standby's fix | 26 of 29 held, over 14,566 requests and 403 faults. `five-seconds` and `audit` broke in `long` and `full`, and `refusals` in `mayhem`. The first two scenes held in a second run, as they did for the release |
| Seed 4403, six scenes, after it | Only `refusals` broke, in `mayhem` |
| `go test ./test/e2e/...` | Passed |
| The simulator, 50,000 fresh seeds at three commits | One stall of bystanders beside a request that hung both replicas, seed 78015369. It passes since a later fix |

A request that crashes engines and resumes at once ended five processes in 4 of 30 simulated runs. After the same later fixes it did so in none of 30.
