# Two machines with one fault outvoted a sound one while the rest were away

**Found by** a script in the simulator, and listed as a known issue.

**How it showed.** One of two sound machines was paused, and two younger ones went wrong in the same way. They shut out the other sound one, and served.

**Cause.** Four rules took an absent voter's agreement for granted. A vote did not wait for those that could only tie it, or that had been killed, or at all once three machines agreed. And while it waited, the side that was ahead went on serving. The wait was also known only to the gateway that held the exam.

**Fix.** A dispute is among the stage's findings from the moment that it cannot be decided.

- There is a ruling only if no other answer could win, however the unheard voted (`vote.Poll.Final`).
- Until then either side may be wrong, so no process of the stage gets work, at any gateway.
- Each gateway that hears of an open dispute holds its exam, and any may settle it. The dispute names the machines that have a say, for a gateway that never saw them.

**Tests.** `TestMachinesWithOneFaultDoNotWinWhileSoundOnesAreAway`, `TestEveryGatewaySuspendsADisputedStage` and `TestAVoteWaitsForNoVoterThatCannotTurnItRound`.

**Cost.** One wrong machine stops its stage if so many are away that they could back it: two of five, or one of four if they and it include the oldest. That lasts until one is back, or a minute after their leases end. Streams wait meanwhile, and fail after 30 s. A dispute in a large fleet asks over half of the stage, where five did.

Two tests had demanded a ruling in just those cases. `TestASilentOrSlowPeerDelaysNoVote` has a fifth machine now. `TestDeadVotersShieldNoWrongMachine` demands no wrong answer after 5 s, and the conviction after the minute.

**Options.** 13e3515e has the other choice: the side that is ahead serves. A gateway sees the same whether the pair or the single machine is wrong, so no rule has both service and right answers there.

**What is left.** A voter that stays away for over a minute after its lease has left the fleet, and the pair is then most of it. A gateway that starts after a voter's lease has ended, and before the dispute, does not know of that voter.
