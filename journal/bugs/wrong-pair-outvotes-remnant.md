# A wrong pair outvoted what was left of a fleet

Fixed in part. **Found by** a script in the simulator, as the rest of [an earlier bug](wrong-pair-outvotes-one.md).

**How it showed.** Two of five machines had been gone for minutes. Two others got a fault that spared all earlier checks. They shut out the sound one, and served.

**Cause.** After a minute, a machine that had gone counted for nothing.

**Fix.** While it has an opponent, a side needs half of the most machines that the stage has had, counted up to a panel of five. Until then the stage gets no work. More machines settle it, and so does the opponent's absence for a minute.

**Tests.** `TestAWrongMinorityDoesNotOutvoteWhatIsLeftOfAFleet`, `TestAVoteWithNoQuorumEndsAMinuteAfterItsOpponent` and `TestThreeMachinesOutvoteOneInAnyShrunkenFleet`.

Two tests had demanded a ruling after the minute, in the mirror image of this bug, where the one machine is the wrong one. No rule can pass both. `TestAFaultThatNoAbsentVoterHasMetGetsNoWork` and `TestAnotherMachineSettlesATieInPlaceOfALostOne` now start another machine first.

**Cost.** One such wrong machine stops a stage that has shrunk from five machines to three, or from three to two, until an operator acts. That widens `undecided-vote-stops-stage`.

**Wrong guesses.** A model tester found two. Both ends of a move counted as machines, so a moved pair passed for a shrunken three. And nobody repeated an open dispute's input, so the stage stayed stopped after the fault had passed. The tests are `TestAMoveAddsNoMachineToAVote` and `TestATieEndsWhenAFaultDoes`. A rollout that adds a replica before it drains one still counts both.

**Options,** rejected by reasoning.

| Option | Result |
| --- | --- |
| Half of all machines, with no bound | One wrong machine would stop any fleet that has scaled down by half, even against dozens |
| Only machines that crashed keep their say | A pair would still win after a drain |

**What is left.** Three machines with one fault win, though the stage once had seven or more. So do two of four. A gateway sees the same when they are the sound ones.
