# A resume goes forward

## The problem

A resume wound every stage back to its client's last token, and took one pass of the ring for each token that the client had missed. So every stage had to keep every ended stream's results for 37 s: 2 KB, 8 bytes a position and its undelivered outputs. They could be in a retired binding, a remnant, a shelf on the disk, a peer, a gateway's custody, or an absent gateway's binding. Each place had its own ways to be missed, and five known issues came of them.

Seed 2681 was a sixth, and no regression. Its search found a result in memory, and then waited 6 s for another holder. Meanwhile the result went to the shelf, and the `Bind` did not wait for the disk.

Speculation also needs several tokens in a pass, and the gateway took only one.

## The rule

**A known token is the result of every step before it.**

- A stream that completes or is preempted is at rest: no output is between two stages. One whose client hangs up is brought to rest, by pausing its first stage.
- Its gateway then gives every stage a *transcript*: the tokens, the ending and the machines that made them. A stage adds the notes that it has, and keeps nothing else once the state has gone.
- If the gateway died, the first and last stages read a transcript out of their own logs.
- A resume's search collects the transcripts, and its history takes the longest at once. Stages rebuild up to there in bulk, or compare in bulk what they still have.

A design review had called these *records*. That word already names the audit's.

## Where the review was wrong

| It said | What is right | Why |
| --- | --- | --- |
| Keep the record at the gateway, and the first and last stages | At every stage, and at no gateway | The promise holds for any stage that survives. Only stages are searched |
| Send the client the missing tokens | At once only if the gateway wrote the transcript, and none of its machines has been convicted. Otherwise they pass every stage first, all in one pass | A stage does not know which machines the stages before it have moved to. With that check removed, `TestAResumeGetsNoTokenOfAConvictedMachine` gets a wrong token |
| The record has the notes | Only the last stage of an exact model has them | Sending them to every stage would multiply them. If that stage is lost, its heir gives them again as it rebuilds |
| Stages never rewind | A cursor still goes back, and comes forward in one pass | That pass is the check above. It also keeps a taken-over stage from stepping before the search has ended, and keeps every cursor within the history, which repairs rely on |
| The fallback can go | It stays, and is counted. It has [no code of its own](#what-is-left-and-why) | If the gateway and the first and last stages are lost together, no survivor knows the tokens. A middle stage still has results, and may not compute them again |
| Delete `deposits.go` | It stays | It is the stage's half of custody |
| Delete `heirs.go` | It stays | It serves the one step in flight on a holder that was given up and has come back, with or without a resume. No token stands for that step |

Ending the fallback would take each position's token on every hop and in every copy. That was not built: it costs every step, and the case needs three losses at once.

## What is left, and why

All that is left keeps a result for which no token is known. Each part was taken out in turn, to see whether it could be deleted.

| Part | The result that it keeps | What fails without it |
| --- | --- | --- |
| `deposits.go`, `owner/custody.go` | Any, at a stage that leaves with no peer | `TestResultsOutliveTheOnlyReplica` and `TestAResumeTakesDepositedResultsAlong`, as the mutants of their two ways back to a stage show |
| `heirs.go`: `inheritResults` | That of a holder which was given up, and comes back as the heir | Steps run twice in 22 cases of `TestTheHeirOfAResumeRedoesNoStep`, and 15 of `TestAnHeirTakesNoResultsOfAnotherHistory` |
| `heirs.go`: `keptForReturn` | The same, if the stream comes back by a preemption | `TestAPreemptedResumeReturnsToTheResultThatItsHolderKept` |
| `Generation.Replays` | None. It puts off adopting a standby that is a step ahead | `TestAResumeThatSeeksOneStageKeepsAllItsStandbys` |

`keptForReturn` first seemed dead, since its test passed without it. But the test's stream now came to rest, and left no result. So had [several others](policy-mutants-leave-ci.md#the-first-whole-run).

`Replays` looked like the last code that only the fallback used, and a zone's loss in the simulator ran the same without it. It was deleted in 85fec1c7, and put back in c3c5a437: the ordinary step in flight needs it too.

So the fallback is only what a stage does with every result that it has kept: it compares the input when that comes again, and releases the output. If no survivor knows the tokens, the inputs come one pass each. That happened in 8 of 40,420 fresh seeds, for one token each. There are two ways to end it, and neither deletes a line:

- A middle stage drops its results. Its steps then run twice, which `TestAMiddleStageThatAloneSurvivesRedoesNoStep` forbids.
- Every stage knows the tokens. That is 4 more bytes a position on each hop, in each copy and in memory, beside the checksums of the activations. Sending only each step's own token is not enough, since an heir would lack those from before it took over.

## Bringing a prompt to rest

The first stage can be far ahead in a prompt, and finishing that is work for a client that has gone. The first form gave up after 2 s. With a second stage that needed 6 s, a flood of hang-ups then got four requests of five refused, which the shelf had prevented. So the limit now holds only for outputs of up to 64 KiB. The lead itself has no new bound. It is at most 256 MiB of large outputs, so a much slower stage can work for seconds after a hang-up. What a cut prompt computes after the cut is not cached, since it is not billed.

## What it gains

In 20,000 seeds of the simulator, with 88,703 generations, two seeds took the fallback, for seven tokens in all. In 3,000 seeds of each of the modes `resumes` and `forks`, none did. A script's 200 missed tokens come within 30 ms, or 46 ms with large logs, where they took a pass each.

A dead gateway's clients have missed about one token, so a zone's loss gains nothing. These are the worst extra waits of the simulator's `zone-with-proxies` at `-scale 0.25`, as means in ms:

| Seeds | Before (785d2277) | After (094c83ec) | Before, with 8 more bytes in a `Bind` |
| --- | --: | --: | --: |
| 1 to 6, 58 and 60 | 587 | 700 | 705 |
| 9 to 14 | 607 | 635 | |
| All 17 that were run | 605 | 687 | |

The first eleven seeds were all worse, which looked like a regression. But the change that does nothing was as bad, and taking the transcripts out of the search changed nothing. Single runs range from 440 to 1,060 ms, so a cost of some tens of ms cannot be ruled out. In four of five traced runs, one gateway's searches ended 110 ms late. In the one that was followed further, it waited for a verdict on three holders of the lost zone.

`retry-behind-moved-resume-redoes-steps`, `lost-heir-hides-drained-results`, `hang-ups-fill-diskless-stage`, `late-results-stay-longer` and `resume-misses-result-in-lasting-fault` are gone. The tests of `halt-loses-large-results` and `halt-and-hung-call-stall` pass too, but each issue has a narrower form that rests on custody: a prompt whose gateway has died or drained, and a halt of the first and last stages together.

The shelf, the blanks in the last stage's log, the stop marks, the runners-up of a search and the return of an inexact model's notes were deleted.

## What it costs

- Outputs that a dead gateway leaves between stages stay in memory for 37 s, and count against new work. They used to go to the disk after 5 s. Running work can still push those of up to 2 MiB to the gateways.
- Each stage gets each resumable answer once more, at 4 bytes a token.
- A late resume's rebuild is recorded as steps, as a preempted stream's is. The audit excuses a position only if an earlier gateway had accepted its result, whatever the resume says that it knows. It also checks every claim to be at rest, since random seeds seldom resumed a stream whose claim was false.

## Wrong guesses

- A search's answers were ranked as they came, before the transcripts had lengthened the history. A resume then left an heir's half-rebuilt state for a remnant that it no longer needed.
- The first 64th of the memory was left out of admission for all results. Only those that may go to the gateways can be.
- Freeing a preempted stream's remnant changed who got memory first in one seed of the overfilled fleets, and a stream waited 5.3 s. Half a second of that was a victim's last step, which was refused 328 bytes because chunks on their way into the engine counted twice. They now count once. Over 32 seeds the waits are otherwise as before.
