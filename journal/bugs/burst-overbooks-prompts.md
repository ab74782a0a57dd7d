# Every gateway gives the same room away in a burst

**Found by** a model tester. It covers `burst-overbooks-survivors` too.

**How it shows.** 192 prompts of 2 s reach 24 gateways at once. 79 are accepted for two replicas, and first tokens take a minute.

**Cause.** A gateway counts only what it has added itself, and the stages' news comes too late.

**Fix.** A gateway decides alone only what would fit if every gateway did the same. For more, it first claims the room at a holder, which puts all claims in one order. Room that holders share is claimed at one of them. The case then accepted 6, and the longest wait was 7.6 s.

**Cost.** Such a request waits a round trip for each claim, and up to 10 ms more. Throughput was not measured.

| Tried | Result |
| --- | --- |
| All claims at once, and a loser starts again | Losers stay ahead of each other. Twelve gateways accepted 4 prompts where one accepts 8 |
| No claims at suspects | A burst makes stages suspect. 18 were accepted, and waited up to 23 s |
| Claims one by one, each keeping its place | Kept |

**Tests.** `TestOnlyOneGatewayGivesTheLastPlaceAway` and `TestManyGatewaysAdmitAsManyPromptsAsOne`.

**Open.** The second fails for prompts of 2 s: twelve gateways accept 3, where one accepts 6. The guess that standbys count in the backlog was not borne out, since one gateway accepts 6 when they come 3 ms apart too.
