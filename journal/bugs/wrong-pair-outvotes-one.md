# Two machines with one fault outvoted a sound one while the rest were away

Fixed in part. **Found by** a script in the simulator, and listed as a known issue.

**How it showed.** One of two sound machines was paused, and two younger ones went wrong in the same way. They shut out the other sound one, and served. After a first fix they still did if the absent ones had drained, had been gone for a minute, or had left before the gateway started.

**Cause.** A vote took an absent voter's agreement for granted, and forgot what that voter had answered before.

**Fix.** Absent machines vote through an earlier answer, and are waited for where that decides nothing.

- The findings keep a *reference*: the fresh input on which the most machines have agreed, with their votes. Everyone in a dispute computes it, and so does a minority that is left alone. Only more machines overturn it, however long its voters have been gone.
- There is a ruling only if no other answer could win, however the unheard voted (`vote.Poll.Final`). Until then no process of the stage gets work, at any gateway. Any gateway may settle the dispute.
- A voter has a say for a minute after it has gone, even by a drain, which may be half of a restart. The findings tell a new gateway how many machines there were.

**Tests.** `internal/verify/sim/reference_test.go`, `TestMachinesWithOneFaultDoNotWinWhileSoundOnesAreAway` and `TestEveryGatewaySuspendsADisputedStage`.

The first fix had loosened two tests: `TestDeadVotersShieldNoWrongMachine` from 5 s to 65 s, and `TestASilentOrSlowPeerDelaysNoVote` to five machines. Both are as they were, since the reference decides them. Tests of the waiting now use a flaw that spares every earlier input.

**Cost.** A repeat has one more probe. In a dispute it is outside the ration: when it was charged, quick disputes left peers no time for the next exam, and a wrong machine escaped it. A stage that starts with three machines or more has its first exam at once. If a fault spares the reference, one wrong machine stops its stage while so many are away or slow that they could back it. That is `undecided-vote-stops-stage`. A dispute in a large fleet asks over half of the stage.

**Options.**

| Option | Result |
| --- | --- |
| The side that is ahead serves (13e3515e) | Wrong answers, if that is the pair |
| An exam at once whenever a stage has grown | Built. The extra probes put the next check off: a wrong machine was found in 3.0 to 3.6 s, where the test allows 2.5 |
| Not charging a holder's first probe | Built. Checks passed their ration |
| Repeating the reference whenever one of its voters is missing | Built. It costs every exam of a shrunken fleet three more probes, so it is left to a minority |
| A majority of the most machines there ever were | Not built. One wrong machine would stop a fleet that has been scaled down, for good |

**Wrong guesses.** A sitter's answer to the reference was first kept without its seed, so a better reference made sound machines look wrong. And a pair that defied the reference went on serving while the dead could still overturn it.

**What is left, and why.** A fault can spare the first input and the reference. If two machines share it, and the sound ones but one have been gone for over a minute, the pair wins. That is `wrong-pair-outvotes-remnant`. A gateway sees exactly the same when a fleet has been scaled down to three and the single machine is wrong. Waiting for ever would not end it either: once the last sound machine has gone too, nobody disagrees. More references would make it rarer, at one probe each.

**Later.** [A pair no longer wins there](wrong-pair-outvotes-remnant.md).
