# What fresh seeds found

Seeds from 5,000,000 up were run in every mode of the simulator, and each failure was traced. None gave a client a wrong token. To replay one, use `make sim SEED=n`, with the mode if one is named. Seeds shift as the code changes.

## Faults of the product

| Seed | What happened | Fix |
| --- | --- | --- |
| 5233649, tiers | A stream was cut while its first step ran at a stage. With an empty log it seemed to have no results, so it was freed, and its resume ran that step again | A step under way counts as a result |
| 22460, tiers, on 3c1f2e6c | A resume gave up a holder that kept a result for it, was preempted, and went back there. It named no earlier generation any more, and ran that step again | A return takes over what its own stream left |
| 5281034, tiers | A request waited at one stage for the room of batch outputs, which waited at the next for that request's room. Only claims with no input were lent, and it had a cached prefix | After 5 s, a stalled stream of any tier makes way for an earlier stage's results. That also ended `timed-out-drain-holds-successor` |
| 727157, tiers | An heir computed the one chunk that it had room for as a spare. Having state, it then never moved to an empty peer. It lacked the last block of a dead gateway's log, since logs are freed in whole blocks | That one chunk does not keep it from moving |
| 5060641, tiers | An inexact model's only stage keeps each note twice, and admission counted it once. The answer outgrew the stage, and stalled | Both are counted |
| 5037337 | State that a long call had kept past its time stayed until the next tick | It goes with the call |

## Faults of the judges

| Seed | The false alarm | Change |
| --- | --- | --- |
| 5063870, and seven more | A holder freed results after a failed call or a conviction. Only an owner recorded such a cause, and it had paused or ended the generation | The holder records it too |
| 5034826, 5248817 | A spare dropped its own rebuild, unsent, for an earlier generation's log. The model was not deterministic, and the reader was compared with the dropped one | The comparison starts at the takeover |
| 5001796, tiers | An heir was resumed and then preempted in the middle of a rebuild, whose rest was counted as redone steps | Only an heir that had not begun was excused. Now each is, for what it lacked |
| 5201237 | A later stage had found the prompt stored, and a lost holder had never told how far it got. The gateway took its heir's positions for new ones | So does the checker, in that case |
| 5040153, troubled zones | Two cuts overlapped. Each was shorter than a permit, and together they lasted 190 ms | They count as one |
| 5413461, tiers | A binding was lost with its link, and its holder kept it. After a preemption the stream ran there again, as an heir may | A return is judged as that heir would be |
| 5335452 | A fleet's only stage was isolated, which was taken for a cut of its gateways | A cut says whether it was aimed at a stage |
| 5022581, 5093321 | A stage heard of a stream's end seconds after the last fault had healed | Its 30 s count from then |
| 5209650 | A last stage halted with no heir, and a client then lost its last token on the way. That is no false alarm, but `halt-and-resume-redo-step` | The count of redone steps is not held to 0 in such a run. The checker still judges each |
| 5203599, tiers | Batch work waited for minutes, and ticks used up the limit on events | The limit grows with the time that such a run gets |
| 31011974, 31035264, 31041312, 31094823 | A stage with no peer halted, and said goodbye 25 to 175 ms before it exited. A simulated stage records no `Leaving`, so that loss had no cause. A client then resumed without a token that the gateway had accepted | A resume may repeat a step whose token the gateway had, if the holder had exited by then and had not chosen when. The step still counts as redone. Recording `Leaving` instead would also excuse a halt that leaves results undelivered |

## Known issues that seeds meet

The simulator now tells these from the record, in `excuses.go`, so that they do not hide new finds.

| Seed | Issue | When it is excused |
| --- | --- | --- |
| 5023779, 5179297, 5231618; 822060, tiers | `kills-end-request`. In the first, a broken engine and a flaky one gave five errors, which barred the prompt | Several faults cost one request the same stage four times or more |
| 5375173 | `two-kills-strand-request` | An only replica exited twice, and the request never got that stage again |
| 11619, tiers | `copies-end-a-fifth` | One more process for each time that the client sent the request anew, up to two |
| 5273025 | `hung-call-holds-bystanders`, with two hangs from two copies of one bad request | As for two bad requests |

## Not fixed

Seed 5330295 of `MODE=cells` is `mute-gateway-redoes-step`. A gateway could send nothing for 4 s. It still heard its own stages, and so blamed those of another cell, which had a resume's results. Counting only acknowledged frames as contact might end that. It would change every verdict, and was not tried.

Seed 5523695 is `stream-runs-beside-resume`. A gateway had given its holder up, so it missed the news of a resume. It failed over to a stage that had joined just after the resume's search, and both streams ran for 120 ms.

Seed 31035264 is `halt-and-late-resume-redo-step`, the rest of `halt-and-resume-redo-step`. A halting stage stayed its 5 s and left. The client then resumed without a token that had reached the gateway 5.1 s before, and that step ran again. The checker accepts the exit as its cause, but the seed still fails, since a run with only drains and resumes may redo nothing. The three seeds beside it above repeat a step in the same way, and pass because they also have a kill, a cut or a pause.

Seeds 5220011 and 5250012 of `MODE='long histories'` each had a moment at which one more loss would have cost a stream a long rebuild: 6.2 s and 4.6 s.

## A later round

Four of some 55,000 fresh seeds failed, and none of them is fixed.

| Seed | Cause |
| --- | --- |
| 61018070 | `halt-and-hung-call-stall-stream` |
| 61022027 | After many evictions, the results of a stream's own replaced bindings took half of its only holder's 32 KB, so it stalled |
| 62000247 | The checker. State goes within 40 ms of a stuck call's end, where it allows 10 |
| 63002600, flaws | The checker. A stream rightly failed for a cached prefix that a convicted machine had made |
