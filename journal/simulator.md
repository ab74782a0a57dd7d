# The simulator, and what it found

**The problem.** The protocol's first draft had been model-checked, without clocks, moves, cancels, checksums or flow control, and the code has all of those. Real processes give about 20 faults a minute. The simulator runs the product's own state machines, at about 2 ms of CPU a seed.

**Choices.**

- No goroutines: one event queue, so a seed replays exactly. A pause inside a turn is modelled by holding back what the turn would have sent, before or after its proofs were stamped.
- About half of the faults wait for a repair and strike within a few round trips of it, because repairs take milliseconds of a run that takes seconds.
- Modes that demand more than the checker can. The checker accepts any definite failure, so a deadlock that ends in a timeout passes it. Demanding completion wherever a route exists found three of the bugs below.

**Bugs in the protocol**, all in code that gave right tokens in ordinary runs:

| First seed | How often | What happened | The fix |
| --- | --- | --- | --- |
| 551, 1189, 1447 | 126 in 30,000 | A spare was sealed, activated and sealed again. Its first answer was taken for the second, so the upstream resumed too early and ran steps again, or a frame was accepted from a replaced binding | Seals are numbered. The owner uses its own knowledge of a reader's resume point |
| 1537 | 9 in 30,000 | After a resume, one stage reused old state while its upstream recomputed, and nothing compared them. By the same gap, a client that resumed with other tokens got state for the old ones | Every subscription carries the reader's checksum. A mismatch before the first token starts the generation afresh |
| 52568 | 26 in 200,000, with the next | A reader subscribed twice to one source. It took the first subscription's data, and threw away the second's for overlapping, so it stalled | The new part of an overlapping message is accepted |
| 56498 | | A gateway that lost its name kept a full holder's last report, with no link to correct it, and never routed its generations again | Reports are forgotten with their links |
| 75330 | 4 in 200,000 | Taking over a name reset the count of a dead gateway's silence, so its state stayed for over 10 s | Only the first name resets it |
| 145217 | 1 in 300,000 | A queued copy pinned a dropped binding's state for as long as the holder had no lease | A copy pins its binding only when it starts |
| 1244 | 103 in 80,000 | A stage reached no holder of the next. Its reader was replaced, and rebalanced home 200 ms later, before the heir could complain. So the source was never blamed | A generation avoids a holder that it left over a dead link |
| 615160 | 1 in 1,000,000 | A call of the model that failed at once was taken as its cost. The next slice then had a whole prompt, and held the stage for many seconds | Failed calls are not measured |

**Wrong guesses in the simulator.** It demanded that a drain causes no failover at all, but a bind can cross the goodbye of a holder that is already empty (seed 2902). It now demands that no state is lost and no step redone. Its watch missed a change that came while the gateway was paused (seed 359944), and its gateway waited for a name that a real one gives up (seed 63987). It demanded completion of a generation whose rebuild had diverged on the only healthy peer, and whose next rebuild needed 33 s on a stage at a hundredth of its speed (seed 950468). Such a generation may now end by the 30 s limit, if a stage is left slow.

In seed 23527385, the only failure in two million, a move's newcomer died with a claim on its way. The claim then drained a process that had started after that death, which left the stage with no holder. A real newcomer looks the holder up and asks it afterwards, which a dead one cannot do.

**Slow at prompts.** In that same seed, the slow stage kept its work for 34 s, because slowness was judged only by the lag of tokens. [The check of the promises](promise-check.md) has the fix, and reviews these changes to the checks.

**Mutants.** When they were written, the first seed that caught each showed how rare the races are: permit 18, checksum 24, binding term 35, seal 353, lease proof 757, epoch check 1,345, cursor 4,885. The cursor is last because links already drop repeated frames, so it matters only when subscriptions overlap.

## Machines and workloads

**The problem.** A message cost no CPU, and no run reached 100 generations. Of 16 policies switched off in turn, the simulator missed 10, and it showed none of the waits that whole machines cause.

**What it models.** A process may have a host, whose cores go in slices of 3 ms to the waiting thread that has had least. A stage has one thread for its turns and its model, as a real one has. A gateway has two more, for requests and for tokens. Between hosts a lost frame holds up those behind it, until a later frame shows the gap or a timeout of 200 ms, doubling, ends. A cut is the same with every frame lost. A process with no host pays nothing: 3,000 seeds gave the same events, steps and failovers before and after.

`TestWorkload` replays a file of `bench/workloads`, checks every token, and prints what the referee would:

    go test ./internal/verify/sim -v -run 'TestWorkload$' -args -workload machines-lost -seed 3 -scale 0.25 -timeline

**Costs.** They are fitted, not measured one by one. A first guess left the stage machines of `machines-lost` 28% busy, where real ones are 40 to 45%. The second gives 38 to 39%. On a quarter of `real-speed`, which was not used for the fit, it gives 31 µs a step, where real processes take 30 to 32.

| | First guess | Chosen |
| --- | --: | --: |
| A position, in rounds of 85 ns | work + 6 | work + 8 |
| A wake-up | 10 µs | 20 µs |
| A write, and a read | 7 and 3 µs | 14 and 5 µs |
| A message | 1 µs | 2 µs |
| A KiB, at each end | 0.4 µs | 1 µs |
| A gateway's token, and its request | 10 and 150 µs | The same |

**Against real processes,** both with the code of 24fc50b. Worst extra wait in ms, one run each, with the workload's own seed:

| Event | Real | Simulated | `-scale 0.25` | And `-load 1.12` |
| --- | --: | --: | --: | --: |
| Stage machines busy | 40 to 45% | 38 to 39% | 36 to 40% | 39 to 43% |
| Machines drain or join | 450 | 308 | 597 | 760 |
| First token after a join, p99 | 4,800 | 5,189 | 3,405 | 4,658 |
| A machine's processes die, and return | 1,700 | 1,201 | 1,016 | 1,220 |
| It loses power, or freezes | 1,300 | 1,566 | 1,569 | 1,634 |
| A third of the machines are cut off | 9,000 to 14,400 | 7,539 | 10,482 | 14,833 |
| Cut from the directory only | 670 | 406 | 403 | 694 |
| Cut from other stages only | 2,600 | 1,487 | 1,537 | 1,472 |
| 10% loss | 1,500 | 614 | 610 | 613 |

| Workload, at full scale | Real | Simulated |
| --- | --- | --- |
| `gateway-loss`, a gateway with stages | 1.6 s | 0.34 s with one stage, 1.8 s with a replica |
| `saturated`, with no fault | Waits of 29 s; 1,842 requests fail | Waits of 27 s, and 5,715 moves from "slow" holders; 1 fails |
| `overload`, first tokens | 25 to 108 s, and 30 s after the crowd; goodput falls to a quarter | p99 of 17 to 23 s, and 20 s after; goodput holds |
| `dense` | Refusals from about 250 streams | About 240 are served (4,660 steps/s), and the rest refused |
| `device` | A prompt of 4,000 tokens takes 5.5 s | First token p50 of 23 s, and 1,000 steps/s of the 24,000 wanted |

So it shows every kind of wait, but it is too kind to packet loss, to dead links and to overload. Causes that are likely, and not checked: TCP's window does not shrink after a loss, and a busy process has no garbage collector and no colder caches. It also leaves out slow readers, the 2 ms for which a gateway gathers new requests, directory members, proxies and a gateway's drain.

**Speed.** The profile is flat, and mostly the protocol's own code missing the cache, since one core holds the logs of 144 stages. Times are from a machine with more work than cores.

| Run | Time |
| --- | --: |
| `overload`, `saturated`, `device`, `chat`, `dense`, `gateway-loss` | 8 to 24 s |
| A `machines-*` workload | 200 to 270 s |
| With `-scale 0.25` | 46 to 78 s |
| And `-fault`, for one event | 30 s |
| `machines-lost` with `-scale 0.1` | 29 s |

- `-scale` runs fewer streams at a higher cost each. It keeps queues, but one prompt or one rebuild takes longer: with no fault, the first token's p99 is 0.18 s, 0.52 s at 0.25, and 3.5 s at 0.1. So judge goals at full scale. It does not scale a call's fixed cost, so it makes `device` lighter.
- `-shrink 8` holds an eighth of the bytes at the same simulated cost, and saved 15 to 20% of the time. It is not the default, because policies read the model's sizes.
- Huge pages for the heap saved under 10%, which is within the noise, and were dropped.

## Two million seeds before the split

`make sim FIRST=24000000 SEEDS=2000000` passed at commit a3f74a4, on seeds never run before, in 183 s on 32 cores. It ran 6.4 million generations and 653 million steps, through 3.6 million failovers. The worst wait after a covered fault was 1.5 s. 183,174 generations failed definitely, which only faults left in place, a cut-off gateway, a failing model or a model that is not deterministic may cause.

## Rare failures after the strikes and the takeover of calls

About one seed in 20,000 failed. Each row has a test, which fails without its fix. Seeds are those of the commit at which they were found.

| Seed | What happened | The fix |
| --- | --- | --- |
| 6009820 | A standby that lacked the log for its reader was taken for a refusal by its holder. So the stage went back to the holder that was cut off, and stayed | It is rebuilt where it is |
| 5002937 | A stage's only holder was cut off. Its sources changed places without end, since a blamed reader was expected to leave | A reader that is still there counts, unless it shares the source's machine |
| 5052810 | A binding handed back with nothing, and then started from a stored turn. Its source skipped the log that the heir needed | A hand-back ends the wait for a turn |
| 6267923 | A standby with no log ran steps, and was then dropped because its reader was behind it | It takes no input until its reader has come |
| 6527366 | A resume found a later spare on the same holder, and not the binding that had run | The current binding keeps the entry |
| 5095713, 6113973 | A charge went to holders that the same request then ended, or that other gateways had not yet found. The request ended a fifth | It is sent again if its relays are lost, and a holder repeats it to new gateways for 5 s |
| 5071749, 5102301 | Two copies hung both engines. The first to restart got one again, and with no call timed it had 11 s before it counted as stuck | A trial gets no such patience |
| 7140286 | With short memory, a rebuild that ended with a chunk had no room for its next step. Rebuilds displaced each other for ever | Its claim includes that step |
| 7039862 | A slow call that then failed was two strikes, so three broken engines convicted an innocent request | The failure replaces the first |
| 7617198 | A resume took over a standby that was in the store, and handed it back before it was loaded. Its heir ran those steps again | It loads first |

Two more fixes have no script of their own. A conviction ends the copies that still run, which `TestBadRequestEndsAtMostFourProcesses` needs. And a full record polls its silent holders, since an idle one reports only every 30 s (seed 6243431).

**The judges were wrong twice.** All of a holder's turn has one time, so the checker blamed a resume for state that had gone earlier in the same turn (5047782, 5113150, 6053966). The record now names the binding that takes a state over. And a hung call excused a stall only if it took 19 of the 29 s, but faults in a row can leave a stage with no reachable holder for over 10 s (5003114, 6404006, 8174330). That time now counts too, if there is such a call.

**Open.** A generation runs on beside its resume until the hang-up arrives. The two can still end a fifth process between them (6477033, 7532601, 8088309). In the first of those, the one that was ahead withdrew a strike of the other. The guarantees allow that for copies, but the simulator counts that as a failure.

**Spare memory** does not shorten the wait after a machine's loss: 57 and 59 ms with it, and 60 and 56 ms without. It is what serves a modest key beside a flood: 77 of 82 and 80 of 80 requests with it, and 37 and 33 without. Its mutant is now judged by that.

## Judges that excused too much

Each hole has a test that the earlier judge fails.

**Stalls.** A stall was excused if any hang and the time with no holder came to 19 of its 29 s. The other 10 s were free, as the length of one more fault, whether there was one or not. In 60,000 seeds the hangs of an excused stall were never under 20.6 s, and the time with no fault was at most 3.1 s. So the hangs must now outweigh the rest, and under 5 s of that may have no fault. A paused gateway is a fault like any other, and no outage. A long call stops counting a lease after its process dies.

**Redone steps.** The checker now goes by the order of a process's events, since all events of one turn have the same time.

| What excused a step | What is demanded now |
| --- | --- |
| A loss after the binding was replaced, or its second loss | The first loss counts, and must come first |
| The loss of a later heir | Each binding that ran the step has failed |
| Any loss, when a turn in memory ended | The same |
| The state went before the resume's first input | It went before the holder took the resume, which the record now has |
| A later spare on the same holder had nothing | Every binding that is still there counts |

**Wrong guesses.** Three seeds in 200,000 had several wipes in a row, which the stall judge took for time with no fault. Counting a wipe as a fault mended those, but not a successor that cannot have its name while the directory is out (200058914, 311545633). The general rule is that a process with no lease is no holder. In seed 311090159 the checker was first taught to excuse the resume, but the holder was at fault. And it took the copies of an adopted standby for steps, when that was given up for memory (311602433), and held against a resume a step that the earlier generation ran after it had come (311943682). Ten minutes were too few for a window of one position, under lags that outlast a lease (311997821). A lost name counted as a fault only once its holder knew of it (312290220).

**What fresh seeds found then.** Each has a test that fails without its fix.

| Seed | What happened | The fix |
| --- | --- | --- |
| 311090159, 311519957 | A holder had two current bindings of a generation, one from a session that its owner had closed. A resume got the wrong one, or none | It gets the one that got furthest. The index by generation went: a resume looks through the holder's bindings |
| 206037577 | A move's newcomer was drained, and still made its own successor drain. The stage was left with no process | A draining newcomer evicts nobody |
| 311923738 | A standby was told to load and had no memory. Its next copy fetched all its chunks from the disk, and the stage went over its limit | Earlier chunks are fetched only if they fit |
| 312169324 | A stage that was loading a stored turn went home to an empty standby, and computed the turn again on a slow engine | That standby is not ready until the turn is loaded |

These come from 2.95 million seeds from 311,000,000, on a moving commit, and from a million others at cd5acea. The last 1.25 million of the former ran with all these fixes. One of them failed: in 313264101 a bad request that was resumed ended too many processes.

**Three million seeds at b4b05f3** had six failures. With two earlier ones, four were the system's and four the judge's.

| Seed | What happened | The fix |
| --- | --- | --- |
| 423060886 | Two generations had each given up their state at one stage, and what was left of each log kept the other out | A stage that breaks a deadlock first frees such logs, if they have been sent |
| 407099013 | An adopted standby could not leave a hung engine, since its stored copies passed for outputs that it owed | Only positions beyond its resume point count |
| 415053129 | A last token that was on its way cleared the strikes of a lost stage | An answer clears them only where the stage has stepped since |
| 419071317 | Two spares died in their rebuilds uncounted: one just before a hang-up, and one just before it was put on trial | Both are strikes. A sweep of that case found two more ways to a fifth process: strikes that were read, or made, a tick late |
| 413020057, 88158504 | Up to 10 s of noise, its retransmissions, and then a hung call | The judge allows the fault and the recovery each its own time |
| 423075941 | Thirty stages reached the limit on events in three minutes, and nothing spun | The limit grows with the replicas |
| 313264101 | A bad request and its resume ran side by side, and ended five processes | They are copies. The judge allows one more process if one ended meanwhile |

Dropping the binding instead of its log, for the first, redid steps with no cause. Striking every spare at a hang-up let two wipes and a broken replica convict an innocent request (520063043), so a spare counts only if its stage's holder is silent or lost.

`TestNewStandbysDoNotHoldUpRepairs` is no guide to a small change. Its wait on twelve seeds was 0.85 to 2.15 s, and over its limit of 1.5 s on four. A first form of the fix for 311923738 gave 0.90 to 1.96 s, and three. It now judges the means of six seeds, with an eighth of the bytes. On 18 seeds the wait was 1.23 s with the mechanism and 1.28 s without, so it also bounds what is copied during the rebuilds: 13,300 positions with it, and 25,300 without. Fewer streams, or a 64th of the bytes, made the wait 1.8 to 2.4 s either way.
