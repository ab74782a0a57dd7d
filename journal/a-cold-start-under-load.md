# A cold start under load

**Problem.** 1,024 stages and 42 gateways were started on one host, with 3,000 streams waiting at proxies. Three runs gave 7, 0 and 1% of the tokens, and gateways ended with about 1,060 links where 200 do. [The cause had not been traced.](one-deal-of-cells.md#what-a-cold-start-takes-now)

## The trace

A build counted why each stage was listed, and each kind of message. The gateways' ten cores spent 45% of their time on small writes.

1. Streams began while the fleet had one, two or three cells. Each later deal left a stream's holders in up to four cells.
2. Late gateways lost streams to proxies' resumes, 25 to 100 a second.
3. A resume listed the whole cell of each holder that its cursor named. About ten resumes gave a gateway the whole fleet.
4. Every resume then asked every listed stage, and every gateway sent each one the news of the book of answers. That was 50,000 and 35,000 messages a second, beside 18,000 permits. So gateways stayed late.

| Listed for, in two runs | Stages, over all gateways |
| --- | --- |
| A cell of a holder that a cursor named | 15,035; 18,657 |
| A new deal | 5,972; 6,532 |
| `widenVisit`, the first suspect | 0; 526 |
| Borrowing, the second | 24; 0 |

With no visits at all, which is unsafe, three runs gave 44, 50 and 21%, with 500 links. So the visits were the collapse, and not all of the cost.

## The rules

- **A stream that a deal has parted from its gateway brings only its named holders.** Its gateway gives their cells no work, so no heir is there.
- **A question goes only to the holders that its stream may have used.** If the state is not where the cursor says, it goes to the others too.
- **A gateway remembers the previous deal.** A resume from a gateway of that deal lists its former stages, where it listed every cell.
- **A gateway lists at most two other cells for resumes that are not its own cell's,** and refuses more. The first gateway to return would otherwise dial the cell of every waiting resume.
- **A holder gets news of a growing book twice a second in all,** and not from each gateway, nor from other cells. That took those messages from 35,000 a second to 2,000.
- **While stages pour in, a new gateway lists none, deals nothing and takes no first request.** Stages count as pouring in only while they come fast enough to make the fleet, or two cells, in a minute. So a trickle is used at once, which was the objection to the wait of cb4095a2. It costs a fleet with six gateways or 160 stages up to a second after its last stage.
- **A proxy waits longer for a silent gateway while most gateways' pulses pause and come back.** See below.

**What the first rule gives up.** A gateway may also have a holder in another cell because it borrows there, and a cursor does not say which. For five minutes after a deal has moved either of the two, the rest of that cell is no longer searched, unless the resuming gateway borrows there too. That matters only if the last gateway alone had lost its own stages, and had moved the stream once more since its last cursor. Its first move to such a cell was never found either. 1,200 seeds with cells show neither. [Cursors now say what was borrowed.](cursors-name-their-cells.md)

## What failed on the way

These are single runs, on a host where other work took a fifth of the CPU.

| Version | Tokens | Why |
| --- | --: | --- |
| The wait for stages, and home resumes ask no visited cell | 4% | Gateways had listed the first 35 stages before they could tell, and 900 streams began there |
| And no first request during the wait | 0% | The directory paused for a second. That ended the wait, and streams began under a deal of three cells |
| And named holders only, and less news of the book | 0% | The wait ended before the deal came, and 1,500 streams began on 50 stages |
| And no first request until the deal has come | 32%, rising | 206 links at the end |

So a wait alone is not enough: any pause defeats it.

**After a restart of everything,** gateways start from their saved view, in which all stages are dead. They borrowed through the whole fleet, and no stage was new to them, so none waited. A gateway that has heard from no stage now also waits for a crowd of restarts, and forgets what it has borrowed. One run before and one after did not show a gain, since the members lacked CPU in both.

## Proxies that lack CPU

In a rehearsal with 832 stages, 24 gateways and 1,500 streams, the host was 95% busy. Proxies took 10,947 streams from "silent" gateways in the calm, though none was lost, and the fleet made 2,000 steps a second of 30,000. Pulses were late everywhere, each resume made them later, and the proxy was late itself.

A silence now counts as a freeze only at seven times the lateness that most gateways' pulses have had in the last 2 s, and at 2 s at most. Lost gateways send no late beat, so a zone's loss lengthens nothing. Two runs then took 32 and 479 streams, and made 24,000 and 22,000 steps. The cost: a gateway that freezes while all are late keeps its streams for up to 2 s.

## Where it stands

a66b53b0, on a host of its own with 32 cores, which withheld some of its CPU. The runs with 7, 21 and 32% are of a build that counts messages.

| CPU withheld | Of the wanted tokens | Lost leases of gateways | Links of the median gateway |
| --: | --: | --: | --: |
| 1% | 80% | 0 | 196 |
| 4% | 98% | 0 | 192 |
| 7% | 92% | 0 | 213 |
| 11% | 78% | 0 | 209 |
| 21% | 13%, rising | 0 | 378 |
| 32% | 6%, rising | 1 | 408 |

The script takes its rows to be 4 s apart, where they were 4.3 to 4.6. By the true times, the first four runs all ended at about 85%, with all 3,000 streams running. So the goal of 90% is missed. The stages' 20 cores were full, and in one such run heartbeats and permits were 62,000 messages a second, beside 12,000 tokens. The version before the proxies' rule gave 0 to 46% in six runs, with 9 to 55% of the CPU withheld.

With no load, all gateways were ready after 6.9 and 8.5 s. With a third of the CPU withheld, the members fell behind, and the fleet was not ready after 25 s.

## A restart of everything, at full size

a66b53b0 still failed here: 2,000 stages, 84 gateways and the members were killed under 100,000 streams, and 92,319 of those failed. One run, read from its logs, three gateways' metrics and four profiles.

1. Every holder's jury had died with it, so all 2,084 names were reserved, 6.5 s after the restart. Each process then needed a guest's name, and went on asking for its own.
2. A waiting process wrote to the directory as often as every 400 ms, to time the holder's silence. Those writes are not batched, and pass the members' gate four at a time. By arithmetic that is up to 5,000 a second. Nodes complained of the directory for 70 s, stages had guests' names after 14 to 28 s, and gateways' places in line ran out before their claims got through.
3. Gateways served as guests after 3 s, from their saved views. All stages in those were dead, so each borrowed one more cell a second. They had over 2,000 links within 13 s.
4. They refused 2,000 to 4,000 resumes a second each, after parsing and hashing them. Their pulses fell silent, and proxies cut and resent 3.7 million times.

Two causes are removed. A process that waits for a reserved name only reads. A gateway borrows no further while more than 320 of its holders have never answered: in a test it listed all 2,000, and now under 600. **Neither has been tried at full size.** The fourth has [a budget](#a-budget-for-resumes) now. [More causes were found later.](a-restart-of-everything.md)

**What else is left.** A resume from a gateway that has yet to publish its first cell, as a guest cannot, and whose state has moved, still lists the whole fleet. At least one gateway did so in two of the four good runs. Only that resume's questions go there.

## A budget for resumes

Each waiting stream searched again every 250 to 500 ms, and a resume's search asks every gateway. So tries grew with streams times gateways.

**The rule.** A stream's first search is free, so a zone's loss waits for nothing new. Later searches share the pool's budget, which earns 400 tries a second, and four searches for each accepted resume. A search costs a try for each gateway. Streams wait in a line for each key, model, tier, version and cell. Lines take turns, and an acceptance serves its own line first. A stream whose patience ends in line asks once more if some gateway is ready.

With a fake clock, 2,000 streams and four gateways that answer 503:

| | Before | After |
| --- | --: | --: |
| Tries in 4 s, after the first searches | 84,239 | 1,600 |
| Until the last stream's next token, once one gateway serves | Not measured | 0.6 s |

The 0.6 s is the longest pause and one token's time. It is the worst of four cases: one key, a key for each stream, a gateway whose pulse says that it does not serve, and 1,900 streams whose key stays refused.

**This has not run at full size,** and no zone's loss was timed with it. By arithmetic, 40 proxies would send each of 84 gateways 190 tries a second, where it refused 2,000 to 4,000.

| Considered, and not built | Why not |
| --- | --- |
| Hold resumes until a pulse is ready | A gateway that is full, behind or without its tokenizer still takes them |
| A few places for searching streams | Resumes that a gateway holds for long would keep all of them |
| A rate for each line | It grows with keys and cells |
| Later searches ask only three gateways | They might never reach the one that accepts |

**What is left.** First searches still cost a try for each stream and gateway, once. That is cheap while gateways are down, and not if they are up and refuse. A gateway still parses a resume before it refuses it. With 84 gateways a pool earns five searches a second, so a stream can wait long behind many that are refused for reasons of their own, in its line or in many others.

## Measured again

Three seeds on a shared host, with the code of [the later fixes](a-restart-of-everything.md). The shares are of the last 10 s, by the true times. The script says 100 to 109%, since its rows were 5 s apart.

| | Three runs |
| --- | --- |
| Of the wanted tokens | 76%; 87%; 83% |
| Lost leases | None |
| The most links of a gateway | 1,040; 223; 1,047 |
| With no load, seconds until all gateways were ready | 9.8; 8.3; 10.4 |

So the goal of 90% is still missed, and some resume still makes one gateway list the fleet. That was not traced. A cursor from the deal of one cell would do it, and so would a relayed try with no cursor whose gateway has yet to publish.

**With CPU withheld** by a busy process on every core, in pauses of 10 ms, the last row had 89% and 20% of the tokens with a quarter withheld, and 44% with 35%. All three were still rising. It is no longer the old collapse: the median gateway had under 210 links, none lost its lease, and there were under 250 resumes. The stages' cores were full, and the engines had only 14 to 15% of them. The rest was reading, writing and waking for small messages, so the first 3,000 prompts took 30 s.

The guess was heartbeats, since 64 machines each believe that they have all 20 cores. A run with `--permit 1s` was no better (2%, and one lost lease), but other work was busy on the host then. The next guess is untested: a prompt's slice is sized by calls' wall time, so a stage that is preempted sends more and smaller slices.

## Twice the load

By arithmetic, 200,000 streams are 5,000 of a proxy's 8,881 places for one key, 2,400 of a gateway's 20,000 generations, and about 150 MB of a stage's 1 GiB. Two runs on one host refused nothing. One gave 24 stages the target's cores and 2,400 streams, and they were 54% busy, where the room for a zone begins at 67%. The other put 5,000 streams of a cheap model through one proxy, with 20,000 descriptors.

At full size the fleet carried 200,000, and no fixed limit refused. But proxies took healthy gateways for silent there, and gateways that were behind with the resumes refused 98 requests.

## The gateway that listed the fleet

**The cause.** A resume whose state has moved also looks where its last gateway worked under the previous deal, for 5 s after that has ended. The deal before a cold start's first has one cell, so that was every stage, though no gateway had worked under it. The simulator showed it at once: 48 stages listed, where a cell has 6.

A gateway's scope now says if it has worked under one deal only. That is in its record, in its cursors, and in its bids, since a relayed try that is lost has no cursor yet. The last was not seen to matter, and follows from the code.

Three seeds of dcfecc4d on a host of its own with 32 cores. The shares are of the last two rows, by the true times.

| CPU withheld | 6% | 1% | 0% |
| --- | --: | --: | --: |
| With no load, seconds until all gateways were ready | **10.7** | 8.4 | 7.7 |
| The same for 47dffb48, just before each, with 0 to 1% withheld | 12.3 | 7.7 | 7.8 |
| Of the wanted tokens | **71%,** rising to 82 | **89%** | **87%** |
| Lost leases | 0 | 0 | 0 |
| The most links of a gateway | 395 | 223 | 224 |

So 90% is still missed. The gateways used 8.9 of their ten cores for 13,000 tokens a second. At the target, one gateway carries as many on two cores: there 1,200 streams share the heartbeats of its 170 links, and here 70 do. A profile of them on a busy host, with few streams, had nothing large to take out: looks at holders were 11%, the book 6%, the pulse's test of admission 6%, and deciding what to borrow 4%. Fewer heartbeats would need placement that keeps a gateway with few streams on few stages. That was not built, since it trades balance for a load that the target does not have.

## A request's time under the lock

`BenchmarkLevel`, three runs on shared cores: a request takes 17 µs with 160 stages, 20 to 21 with 2,000 and 32 to 39 with 10,000. A resume takes 74 to 87, 89 to 95 and 90 to 95. So the goal of 1.5 times holds at the target's size, and **a request misses it at 10,000, with 1.9 to 2.3 times.**

In a profile the whole difference is one question to each of 61 cells, at about 0.25 µs: a third to find the gateway, and the rest to encode and queue. Halving that would pass the benchmark and change nothing, since the benchmark leaves out the 61 writes and answers, which cost far more. The cure is an index of prefixes that is divided among the gateways, and another way to learn of a bad request and of spare room, which the same question asks. That was not built.
