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
