# What a zone's crowd of resumes costs

## The problem

At [full size](where-the-time-goes-2.md) a zone's loss cost the last stream 5.0 s, and the 1,000th from last 1.9 s. A cell there has 160 stages and seven gateways of four cores, with 1,200 streams each. It loses two or three gateways and a third of its stages at once. A survivor accepted about 1,000 resumes a second, with 45% of its machine idle.

## Why 1,000 a second

Each turn of [the lock](the-lock.md) gives requests a millisecond. A resume held it for about 290 µs, and the rest of a turn took 2 to 3 ms, which makes 1,000 a second. Those are from four gateways' profiles and by arithmetic. The turns were not timed.

Over half of the 290 µs chose a home that the resume did not need. A lost zone made that far dearer: a replica with no holder left had the lowest floor of all, so each was rated for every request. Another tenth of the lock chose places for standbys that then had to wait.

The floor, by estimate, for 1,150 tokens of prompt and 200 seen on one core of the 32-core host:

| | µs |
| --- | --: |
| net/http, its goroutines and two shares of a system call | 35 |
| Hashing the prompt three times, and a link of the cursor's chain for each token seen | 20 |
| Decoding the tokens | 5 |
| Under the lock: the history, four orders, and a question of 50 bytes for each of 160 holders | 15 |

That is about 50,000 a second on four cores that do nothing else.

## What each change gained

The real processes are `zone-crowd` on a quiet 32-core host, unless noted. The simulator is `cell-with-proxies` at `-scale 0.25`, which makes each byte and message four times as dear.

| Change | Measured by | Before | After |
| --- | --- | --: | --: |
| A resume whose stages all have a holder rates no home, and a replica with no holder is a last resort | Accepting under the lock, ms in three runs' profiles | 340 | 106 |
| A standby that has to wait gets no place | Protecting under the lock, likewise | 94 | 34 |
| The cursor is checked once, and prompts are hashed in place | Cursors, ms in four runs' profiles | 120 | 94 |
| Every proxy gets the prompt's tokens, and resumes with them packed | Reading a body, µs in `BenchmarkACrowdOfResumes` on a busy host | 116 | 79 |
| A request's stack grows once, early | Moving stacks, likewise | 36 | 14 |
| A standby stands in during the search | The simulator's worst wait on seeds 1 to 3, ms | 1,062; 755; 448 | 1,010; 540; 452 |
| The gateway looks every 5 ms while a witness is awaited | 20 resumes after a verdict in a script: mean and worst, ms | 113; 131 | 88; 105 |
| A zone's standbys are spread evenly | The simulator's worst on seeds 1 to 6 | 1,010; 540; 452; 802; 641; 534 | 741; 655; 437; 883; 539; 536 |
| | Its slowest 1% in that second, mean of the six | 430 | 390 |
| No gateway makes standbys for 600 ms after a verdict on a zone | The simulator's worst on seeds 1, 2 and 4 | 741; 655; 883 | 597; 635; 513 |

The packed prompt also spares a tokenizer that runs in the gateway, such as a GGUF model's, which was not measured. It costs each stream about 4 bytes a token more on the way to its proxy, and in that proxy's memory. The quicker looks changed nothing in the simulator's cell, whose resumes all come before or just after the verdict.

The live page also went through all 2,084 processes for each stage that lost its lease, which took 0.25 s of each gateway's CPU two seconds after the loss. It now passes over those that were there before.

### A standby stands in

A resume used to bind its standby, be declined, wait for the search and be launched again. Only then did the standby load. The refusal was there because another holder may have got further. But nothing new can be computed while the search lasts, since the first stage gets no input. So the standby that the cursor names now takes the binding at once, and the search compares it with the answers as it would a running one.

- The first version let any copy stand in. After a move, the cursor's holder *is* the copy. It was made current, and the stream lost its standby: a test then waited 6.2 s at the next loss.
- A stream that has no token yet does not get this. What its standby lacks of the prompt may be steps of a holder that is only cut off.
- A second copy that was two positions longer still caused a new launch. One that is level and spares no step no longer does.

### Two things that the stages waited for

The first guess was that the stages had no part in the tail. Their lag was zero in the metrics, and profiles showed 10 to 50 ms of imports for each. The simulator's worst streams showed otherwise.

**Standbys were uneven.** A replica's ten partners were evenly spaced among those in other zones *and* on the far half of the ring. That is even only if zones lie regularly on the ring, and replicas take the first free number. On separate machines a survivor took over between 19 and 261 streams, where the mean was 105. The replicas of a zone now take turns at all the others. In a test of 40 and 48 replicas, the fullest survivor had up to 1.8 times the mean, and now has under 1.25.

**A gateway that had lost only standbys made them again at once.** [New standbys wait](streams-before-copies.md) while a twentieth of the gateway's own streams are stopped. But a gateway's streams lie on few replicas, so many had none in the lost zone. Three of five began 450 copies or more within 0.2 s of the loss, and the others began while their last streams still waited. With a whole second's wait, the stages were 35% busy in that second and not 80%, and the worst waits on six seeds were 419 to 635 ms. 600 ms gave the same on the three seeds that were run, and protects the streams sooner. It is a new timer. The alternative is for holders to report that they are repairing, which they cannot before the resumes have come.

## What was not built

| Option | Why not |
| --- | --- |
| A search that asks only the stages that the cursor names | [It runs steps twice](verdicts-for-resumes.md). Questions are already batched by link: they cost 17 µs of a resume's lock, and under 1 µs at each stage |
| Counting a resume from when its proxy hung up, so that one that has queued needs no new witness | It would save the last ones about 90 ms. But a stage that came back meanwhile would be passed over, where today it is found |
| Putting off the adoption of old standbys | It is 11 µs of a resume |
| Leaving a body's members in the body's memory | A response keeps some of them, and would keep the whole body uncounted |
| A round that visits only the generations that have changed | The round is 6% of a core at 1,200 streams, and 38% of the lock in the calm. Its profile is flat, and a quarter of it only counts exposed streams. It grows with a gateway's streams, and not with the fleet |

## Wrong guesses

- That the lock was the whole limit. Without the homes, `zone-crowd` held it for 134 ms of the 600 after the loss, and the rate on separate machines only doubled. The gateway's machine is then full: about 0.5 ms for each resume, its own streams' tokens and failovers, and a network that uses its cores.
- That the proxies' turns were the limit on the 32-core host. A trace showed 3.5 of the gateway's 4 threads running.
- A first workload had a model so cheap that nothing got a standby, and measured rebuilds.

## All together

On a 32-core guest, at 981b5129. † marks a run in which the host withheld much CPU, or stages were over 60% busy before the fault. The runs before were not in turn with these.

| Worst extra wait, ms | Goal | Before | After |
| --- | --: | --- | --- |
| `zone-crowd`, seeds 2 to 4 (before: 1 to 3, at 7200ea92) | 600 | 5,730†; 760; 777 | 2,272†; 666; 667 |
| Its last resume is accepted at | | 2,497†; 450; 457 | 351†; 370; 369 |
| `zone-with-proxies`, seeds 1401 to 1403: the zone | 600 | 550; 443; 522 | 671†; 577†; 513† |
| A gateway machine | 400 | 294; 292; 335 | 434†; 335†; 356† |

`zone-with-proxies` was not run again on a quiet host, so a cost there is not ruled out. Its first tokens after the zone's loss took 2,735, 2,848 and 1,683 ms at p99, against a goal of 2,000.

On separate machines (`two-cells.sh`), before the last two changes, a zone's loss cost the last stream 857 and 614 ms, and the 1,000th from last 667 and 464. The first is the loss in which a cell had three of its seven gateways in that zone. Those runs also have quicker verdicts, and proxies that spread a crowd. The deal does give each cell its share of every zone's gateways, but seven do not divide by three. With six or nine to a cell, no survivor would get more than half as many streams again.

## At full size

One run of 32408731, with other changes beside these. [M] is measured, and [I] inferred. The zone cost the last stream 2,173 ms, and the 1,000th from last 1,466.

The median gateway had accepted 90% of its resumes after 393 ms, and given those their tokens after 621. The busiest took 1,570 at about 3,200 a second. A surviving stage took over 68 to 136 streams, from the tenth percentile to the ninetieth, where it had been 38 to 146 [M].

**One gateway had 971 of the worst 1,000 waits.**

- Its host withheld 38% of its CPU. About 1,090 of its 1,250 streams ran on six replicas of the lost zone, since a gateway keeps to few replicas. It got 663 resumes besides [M].
- Its first verdicts came after 210 to 320 ms of silence, as elsewhere, and it had given all 24 stages up by its half-second's metrics. Its 4,400 moves then lasted until 1,345 ms [M].
- The report's "1.3 s for witnesses" is no first verdict. A move records its holder's *latest* silence, and 16 of the stages were judged again and again until then [M]. That happens when witnesses do not confirm a verdict for resumes in time [I].
- **Its streams all had their next token at about 1,570 ms, whether they had moved at 400 or at 1,300** [M]. So they did not wait for their moves, or for stages. That fits `Owner.Withhold`, which keeps all inputs back while a gateway is outnumbered or its lease runs out [I]. It had lost most of the machines that it used, and the directory had lost a member while the others' hosts withheld half of their CPU. Nothing records which of the two it was.

[That guess was wrong](a-zones-last-streams.md): the gateway was behind with its moves.

The very last streams were resumes at another gateway, whose host withheld 47%. Its verdicts came after 570 to 710 ms, and a few of its resumes then waited up to 1.7 s [M]. Why was not traced.

## What stands in the way

**10,000 resumes a second is missed.** On separate machines a busy gateway accepts 1,600 to 3,300. `BenchmarkACrowdOfResumes`, which loses no stage, gives 4,400 before and 4,500 after with 32 threads, in one run each. So the savings outside the lock do not show while cores are free. By inference the limit is then the lock, at about 220 µs for each resume with its search, its answers and its first tokens. That profile is flat: accepting is under a third of it.

**A request's time under the lock is not level.** `BenchmarkLevel` gives 29, 39 and 49 µs with 160, 2,000 and 10,000 stages, and a resume 100, 135 and 130. A new request asks one gateway of every cell whether it has the prefix. Ending that needs an index of prefixes that is divided among the gateways, or a bound on the cells asked, which would lose cached prefixes.

**`short-requests`** gave 68% and 80% of its steps at 8,000 requests a second, against a goal of 90%. Nothing here was aimed at it.
