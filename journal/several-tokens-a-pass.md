# Several tokens in a pass

## The problem

A lone stream got one token for each round of its stages, and each stage read all its weights for that one position. On a CPU, a call of five positions costs little more than a call of one. With a reply that quotes its prompt, llama.cpp's RPC doubled its speed by speculation, and passed baton's.

Four things stood in the way. A history only grows. A state could not shrink. Logs, checksums and copies take every computed position as final. And a step may not run twice.

## The rule

**Nothing enters a log on a guess.** Drafts ride beside a stream's next step, and each stage holds their outputs aside. The last stage returns the tokens after those that were right. In the next pass, a stage that finds the same input bytes again moves the held outputs to its log. It truncates the rest. `holder/drafts.go` has an example with positions.

So copies, stored prefixes, remnants, resumes and preemption did not change. For a stream with no drafts, a step costs a few more tests of a nil pointer or a zero, and no byte on the wire. The holder, the owner, the message and the drafter are about 430 lines.

## Choices

Only the chosen forms were built, so these rest on reasons, and not on numbers.

| Question | Chosen | Otherwise |
| --- | --- | --- |
| Who drafts? | The first stage. It has the tokens, and knows what a position costs and how busy it is | At the gateway, every stream would cost the scarcest CPU a search. The spec would have to say that stages take drafts, so `--drafts 0` would be another version of the model |
| How does a stage learn what to keep? | It compares the next inputs with the drafts' | A design review had the next pass say "keep n". That is an order which a resume, an heir or a lost message can lack. The price is that an accepted position's activations are sent twice |
| Compare what? | The bytes | With the log's 32-bit checksum, one wrong draft in four billion would pass. A large fleet has that many in hours |
| When does the last stage log them? | In the next pass, as all stages do | At once, its log would be ahead of its inputs, which only a resume's may be |
| What if a stage is replaced in mid-pass? | Accepted drafts raise the heir's resume point, so it rebuilds them. Drafts that are still on their way are refused | Accepting those would make the heir's steps second runs |
| When to back off? | Each guess is scored against the real token, computed or not, by the length of its match. A draft is added while it raises the expected tokens a second | Backing off after misses needs a timer, and must waste drafts to notice that a quotation has begun |

The price of a draft is the scheduler's measured cost of a position, times the number of stages or of streams, whichever is more. The priors and the default of 15 were set before any measurement, and have not been tuned.

## What it gains and costs

`docs/gguf.md` has the table. By themselves, drafts made a reply that quotes or edits 1.9 to 4.9 times as fast. The prompts were from parts of the text that no earlier run had used. The 1.7B rows ran seven at a time on one 32-core machine, and the 135M rows beside other work, so differences under about 15% mean little. A time limit cut the 1.7B model's rows for unguessable text short: 18 pairs with eight streams had a median of 1.0, from 0.79 to 1.24. The 135M model's 0.92 is a miss that a quiet machine has yet to confirm or clear.

With a model that costs nothing, `BenchmarkStepAtPosition` took 156 µs a token before (125 to 182), and 150 after (118 to 173), in five runs each.

**The price of a draft left out the pause.** With 32 streams on four stages of the 1.7B model, the longest pauses were 1.1 and 1.8 s with drafts, against 0.9 and 0.6 s. Three of the four rows with 32 streams against a goal were 6 to 10% slower. Drafts that are nearly certain gain almost nothing on a busy stage, and make every pass longer. So all streams' drafts together may now add only what one call of a prompt does, at most 250 ms a stage. By the measured costs, that leaves 32 streams none.

The table was measured before that bound, and should be measured again. The only later run of the 1.7B model's kill was at the lowest priority under a load average of over 100, and paused 0.70, 0.68 and 1.53 s.

## A kill cost over a second, and wrong drafts cost too much

A quiet machine then ran every case. Two goals were missed: the 1.7B model's kills paused 0.25 to 1.3 s, and its eight unguessable streams had 0.91. The 135M model's had 1.14, which showed how noisy that case is.

**The kill.** The tokens' times showed a pass of 0.3 to 0.55 s before any fault. A stream pays for drafts three times: in the pass that is lost, in the rebuild of the drafts that it had accepted, and in the next pass. And the bound of 250 ms was for each stage, though I had meant it for the pass. These are the longest pauses, with one thread for each stage, on a busy host.

| | Kills | Pauses |
| --- | --: | --- |
| Before | 4 | 0.39 to 1.31 s |
| No drafts at all | 6 | 0.48 to 0.65 s |
| 250 ms for the whole pass | 12 | 0.35 to 0.95 s |
| With the price below too, in the benchmark | 6 | 0.39 to 0.63 s |

**The price.** I took the 0.92 for noise, until the benchmark counted drafts: with eight streams only 16 to 33% were kept. The scheduler's cost of a position was 0.2 to 1.0 ms for the 135M model, and 0.6 to 5.5 ms for the 1.7B. Their long prompts give 1.3 and 9 ms. A line through calls of nearly one size has little slope, and the first stage does not see the last one's sampling. The warm-up's pace was as low. A draft is now priced at three times that cost.

| Eight unguessable streams | Drafts in 100 tokens | Kept | Speed against no drafts, as the mean of each set of pairs |
| --- | --: | --: | --- |
| 135M, before | 7 to 10 | 16 to 23% | 0.99, 0.94, 0.82 (10, 5 and 5 pairs) |
| 135M, now | 2 to 6 | 36 to 47% | 0.93, 0.81, 0.92 (15 each); 1.02, 0.99 (30 each) |
| 1.7B, before | 4 to 7 | 20 to 33% | 1.10, 0.98 (5 each) |
| 1.7B, now | 3 | 41 to 48% | 0.98, 1.02 (15 each) |
| 135M, no drafts on either side | 0 | | 0.97, 1.06 (30 each) |

So the counts have improved, and the times cannot show it. The set with 0.81 had 29 wrong drafts in 2,880 tokens, which could cost 1%. With this price, a lone 1.7B stream that quotes was 3.2 times as fast as with no drafts, and one that edits 1.8 times. On other prompts before, they were 1.8 and 2.3.

I tried to judge the goal by counts, with each wrong draft priced as a whole token. That gave a lone stream 0.78 where it lost nothing, so the benchmark still goes by the median of its pairs, and can fail by chance.

## What the simulator found

`make sim MODE=drafts` runs the other modes with replies that can be guessed. About 8% of its steps are kept drafts. Its engine notices by itself if it is asked to compute a position again that it has just truncated.

- **A wrong heir went unnoticed** (seed 7626 of the first 10,000). Tokens rested on drafts that no checksum covered yet. An heir rebuilt one differently, and the next stage took that for a wrong guess and stepped on. I had guarded only the last stage, by comparing tokens at the gateway. Now a sealed reader counts its accepted drafts as consumed, so the usual checksum covers them at every stage, and that comparison is gone.
- A message with drafts that came by a detour which had ended was taken for the last stage's, and closed a link.

One more came from reading the sampler. A draft of the end-of-text token would be accepted, and a grammar has no token to give after it, which would have failed the request. Drafts now stop before such a token.

Five mutants remove the safeguards, and each is caught within 50 seeds. With only the resume point removed, the seal still gave it, and that mutant took 16,949 seeds. No pair of faults at two stages showed it either, in 108 scripts, so `TestAnHeirRebuildsAcceptedDraftsThatItsReaderHasForgotten` sets that state up directly.

**A stage that becomes a guest must drop its drafts,** since it may deliver nothing of its old epoch. In seed 91600424 the simulator's engine took that for a right draft that ran again. Its streams go on as resumes, and what lies before a known token is a rebuild, so the audit found no fault. The engine's check now leaves out drafts from before a guest's name. `TestStreamsWithDraftsGoOnWhenTheirStagesBecomeGuests` has the case.

**Not of drafts.** With poison and a crowd that shares a prefix, innocent requests fail in 18 of 900 seeds on the plain model. On the guessable one, that is 38 with drafts off and 31 with them on. The mode leaves that mix out; see [shared-prefixes.md](shared-prefixes.md). In seed 40337, a resume failed for the conviction of a machine that had only declined its `Bind`. Such a machine is now struck from those that the answer rests on.

## Not built

- Requests with log-probabilities get no drafts, since their notes would have to go round with them. Nor does batch work, or an inexact model.
- The engine protocol has no truncation, so Python engines get none.
- A second, smaller model would help text that repeats nothing. It would replace only `Holder.guess`.
