# A guest delivers results of an epoch that has a successor

**Found by** a model tester. **It has since been [fixed](../results-of-an-old-epoch.md), at the price of some failed streams, and of no repeated step.** The rest of this entry is from before.

**How it shows.** A machine with a gateway and a replica is cut off, and spares take the stages' names. The gateway restarts as a guest, and clients resume there. The stages join it as guests, and deliver 8 results that they had computed under their old epochs. The tokens are right.

**Cause.** A stage [keeps its results as a guest](guests-dropped-their-results.md).

**Why there is no fix.** Take a second run, in which the rest of the fleet and the directory are down, so that no spare takes a name. No message crosses the cut in either run, so that side acts alike in both. It has four choices.

| It may | In the second run |
| --- | --- |
| Compute the positions again | A healthy stage runs steps twice. The mutant that takes `KeepsInstance` away does this, and so did the code before it |
| Wait for the directory | Accepted streams hang, for up to six hours |
| Fail the streams | Every stream fails when gateways restart in an outage |
| Deliver | All promises hold |

A gateway that does know of the successor invites no stage for that name. If it has taken the guest before it learns, it could refuse the old results only by having their steps run twice, which is worse.

Each such result was computed while its epoch's lease ran, and is sent under a lease that runs. That is also how a stage that drains leaves its results to the next epoch of its name.

**What was tried against this.** A result that exists is delivered, computed again or dropped. Waiting only puts that choice off, and the last two break the first rule: no step twice, and no token dropped.

- A stage that starts anew to become a guest was built, and run on real processes. No old result was accepted, and 16 steps ran again on healthy stages.
- A stage could start anew only if its jurors are silent, and not known to have exited. But gateways whose machines lose power are silent too, so steps would run again in runs with no successor. This and the rest were argued.
- It could take the guest's name just before its lease ends. The same results would arrive at the same time, so that changes only the words.
- It could pass its results on while its lease runs. In this run its gateway is dead, and it reaches only stages in the same plight.

**A second reading** tried to refute this, and could not. It ranked an old epoch's reply as worse than a failed stream, if only a gateway that knows of the successor fails it. Nothing was built.

- The bug is wider than the first run. Of 8,000 seeds of `make sim MODE=juries`, 11 showed it. In 10 of them the stage became a guest first, and a waiting process got the name later, often as the split healed. In some, the gateway had the directory again by then.
- That rule cannot keep the promise. A name changes hands before any watch says so, and no lease of the old name runs meanwhile. In the first run, the gateway never hears of it.
- In 4 of the 11, the next stage took the result, and stages know of no successors. A gateway could only fail the stream afterwards.
- So the rule would end streams whose tokens are right, and the audit would still fail such runs.

**Since then,** [a design that would close it](../results-of-an-old-epoch.md) has been written down, and most of the seeds have turned out to be the simulator's own.

**Test.** `TestKnownAGuestDeliversAResultOfItsOldEpoch`. No seed is kept for it, since any change of timing shifts them.
