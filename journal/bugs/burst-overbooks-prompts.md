# Every gateway gave the same room away in a burst

**Found by** a model tester. It covers `burst-overbooks-survivors` too.

**How it showed.** 192 prompts of 2 s reached 24 gateways at once. 79 were accepted for two replicas, and first tokens took a minute.

**Cause.** A gateway counted only what it had added itself, and the stages' news came too late.

**Fix.** A gateway decides alone only what would fit if every gateway did the same. For more, it first claims the room at a holder, which puts all claims in one order. Memory that a stage's holders share is claimed at one of them, and the winner then asks all of them for a new report. The case now accepts 7, and the longest wait is 9.5 s.

**Tests.** `TestManyGatewaysAdmitAsManyPromptsAsOne`: twelve gateways accept 6 prompts of 2 s as one does, against 72 with no claims. `TestOnlyOneGatewayGivesTheLastPlaceAway`: they accept exactly what fits.

**Cost.** Such a request waits a round trip for each claim, and up to 10 ms more. A frozen holder delays it until that is suspected, about 0.5 s. Throughput was not measured.

| Tried | Result |
| --- | --- |
| All claims at once, and a loser starts again | Losers stay ahead of each other. Twelve gateways accepted 4 prompts where one accepts 8 |
| No claims at suspects | A burst makes stages suspect. 18 were accepted, and waited up to 23 s |
| A winner is judged by the present overload | The refusals of those behind it took its patience away: 3 where one gateway accepts 6. The first guess, that standbys count in the backlog, was wrong |
| A claim on shared memory lasts 0.2 s past the acceptance, in place of new reports | 14 were accepted where 10 fit. The test had missed it, since it took a request's patience from the wrong clock |
| One line for all kinds of claim at a holder | A request stood behind its own, and none was accepted |

**Not covered.** A request that has used its 0.8 s on something else is judged by its gateway alone: `late-burst-overbooks`. Twelve gateways accept 72 such prompts. Refusing them all would also refuse those that fit, and was not tried.
