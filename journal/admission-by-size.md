# Admission by a prompt's size

The first rule gave each holder one wait, and refused all prompts when it passed 2 s. Figures below are from the simulator unless they say "real". Real runs had 8 cores.

## What was wrong

| Symptom | Cause |
| --- | --- |
| Real `long-context` had 99 refusals, and the release none | Prompts ran by due time alone. On shared cores long ones became overdue, and then every short one waited for all of them |
| First tokens took 8.5 s (real) in a burst at an engine that batches | The pace was that of the large calls made with no streams about. Beside tokens, calls are smaller and 1.6 times as dear, and each prompt that ends adds a stream. Each gateway also filled the whole queue between two reports |
| Real `saturated` had a first token's p99 of 2.5 s | The standing queue was the least wait of 1.5 to 3 s. Any dip raised the limit threefold, so the queue swung. Short prompts also kept passing longer ones |
| With two keys and memory short, 72 accepted requests failed | Leeway admitted 5% beyond a holder's memory. The holder declined those, and new requests kept taking the room that they waited for |
| Weights of 3 to 1 gave 2.5 to 2.8 | Leeway was linear in the difference between keys, so a key had to stay behind to get any |
| The sweep failed with seed 3 | Running generations were paged out to keep standbys' buffers, although they all fitted |
| After a freeze in real `saturated`, first tokens took 17 s | The thawed stage was called slow. It took new work because its peer was full, and that work was then moved to the peer |
| A gateway with one core refused nothing at twice its load, and tokens came 425 ms apart (real) | Its owner kept up with the stages, while the line of writes to clients grew |

## Options

**Short prompts behind long ones.** Two queues with half of the time each would change the mix under overload, and with it the goodput, so it was not built. Prompts still run by due time, and the shortest size gets a quarter. That left 28 refusals in `long-context`, of long prompts, which could wait only their own time. Twice their own time left none in 8 seeds. That patience goes once the gateway refuses work.

**Telling an overload from a burst.** Tried in turn, on a stage with no peer at 80% of its capacity, and on 60,000-token prompts among short ones at ten times:

| The queue is shortened by | Refusals at 80% | A long prompt's worst wait, less its own time |
| --- | --: | --: |
| The least recent wait, with no quarter for short prompts (before) | 7 in 3 runs | 6.9 s |
| A wait that is followed slowly up and at once down | 1 in 3 runs | 16.0 s |
| The same, slowly both ways | 12 in 6 runs | 11.9 s |
| The same, only while a gateway says that it is refusing (kept) | 0 in 6 runs | 3.9 s |

A holder cannot see an overload alone: the queue stands at the last stage, and the first went on letting short prompts pass. The last row also has a fix to the quarter, which had been a half. A limit that each gateway lowers by its own refusals was rejected on paper, since the gateway that refuses least would take everything.

**Pace.** A memory of 0.5 s for the measured pace, in place of 5 s, changed nothing. Predicting it from the streams did. The first call gives no pace at all, since it made a device look so slow that 7 of 200 starts refused a request.

**Room for a lost machine.** Keeping one of N machines free costs more than a tenth of the goodput below ten machines, and refuses work below 80% with fewer than five. So only a tenth of memory is kept, and only in an overload. Kept always, it refused work at 80% in the sweep. With twelve full machines, a kill costs 27 to 71 ms with that tenth, and 168 ms without. Engines need no reserve, since tokens go before prompts.

**Weights.** Leeway is now the square root of the difference, counts the request itself, and remembers 20 s in place of 10. Eight seeds gave 3.0 to 3.2.

## Left

- A stage whose memory holds only 20 requests has a tenth that holds two. A key at half of its share lost 13 to 50% of its requests there, and at most 1.2% where 80 fit.
- An engine that has never run has no pace, so all that comes in its first milliseconds is taken: 11.7 s for 400 conversations at once.
- A flood of only long prompts at twice the capacity is refused too seldom to end their patience, and they wait up to three times their own time.
- Refusing is not free. At a gateway with one core and 400-token answers, goodput held at 1,000 requests a second (real), but at 2,000 with retries, refusals took most of the core and it fell to about a third.
