# Two wrong machines shut out three sound ones

**Found by** a model tester, with real processes.

**How it showed.** Two machines with the same fault joined three sound ones, and were kept out. Two sound stages were then paused for 3 s and 4 s. All three sound machines were convicted, and 20 of 20 answers were wrong. With two against two, one kill was enough.

**Cause.** The vote on first answers had no memory. It was held again among whoever was listed, so the losers won 2 to 1, and then beat each sound stage that came back. Exams had guards for a tie, but none against a minority that the others' absence had made a majority.

**Fix.** A ruling is a fact, and no absence overturns it.

- An answer that has won keeps the most votes that it had at one time (`wire.Tally`). Only more than that overturns it. A draw is kept in the same way.
- Every stage and gateway holds these findings and tells the others, so they last while any one of them does.
- The findings include the latest exam that somebody failed. Every newcomer retakes it, so a restart no longer clears a loser.
- An exam convicts nobody while the machines that are unheard, or were lost in the last minute, could outvote the winners.

Both votes are now one `vote.Poll`. The findings lapse when all of a stage's processes have gone, if the last winner was drained or nobody ever lost. Otherwise other weights under the same settings could never be started.

**Tests.** `internal/verify/sim/rulings_test.go` plays pauses, kills, restarts and drains against five ways of losing, in three sizes of fleet.

**Cost.** One kind of message. After any failed exam, each new stage computes one probe before it gets work. If a stage's last winner is lost in silence, a newcomer with other answers waits a minute, since the winner may only be paused. `TestAPeerThatHasGoneKeepsNoNewcomerOut` demanded the opposite, and now does so only if the exit is heard. After a dispute and a kill of all winners, other weights need new settings or a restart of the gateways.

**Options.** These were rejected by reasoning, and were not built.

| Option | Why not |
| --- | --- |
| Count convicts, and stages that left in the last minute | The losers win a minute later, or at a new gateway |
| Keep the ballot of every machine that ever voted | Wrong machines that come one at a time add up to a majority. An autoscaled fleet has no bound |
| A loser can never be admitted | A wrong machine that starts first would then keep every sound one out |
| Keep the findings in the directory | Votes must work while it is down |

**Wrong guesses.** A gateway first kept the findings only if it had seen a winner killed. A new gateway has seen nothing, so it forgot them when the losers restarted. It must have seen a drain to forget.

**Later.** [Every dispute is kept](later-dispute-clears-loser.md), [a drain ends no ruling](drain-erases-rulings.md), and [a vote waits for all who could turn it](wrong-pair-outvotes-one.md).
