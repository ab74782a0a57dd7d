# Checking an engine that gets no made-up input

## The problem

[Checks](checks.md) use made-up input. A Go program whose model has no `Settings` is promised none unless it sets `WarmUp`, so its
stages were never compared. With one wrong machine of three, 20 or 21 of 60 answers were wrong, and the machine went on serving.

## The design

Such an engine is compared on a specimen: the first positions of a real request, at most 8, with its sampling. A stage keeps one
from a call that has worked, and gives it to the gateway when it asks for a check. The panel computes it in a state of its own, as a
rebuild or a canary would, and the outputs go only into a digest. The budget, the votes and the convictions are those of all checks.

- A stage that joins gets no work until it has passed an exam on a peer's specimen.
- A new fleet has no specimen, so all its stages are admitted. Each asks for a check as soon as it has begun its first request.
- A stage's first answer is to the first specimen that it computes twice with the same result. Until then it abstains.

In a new fleet, an answer of a few tokens can complete on a wrong machine before that first check ends. `WarmUp` closes that gap.

## Options

| Option | Outcome |
| --- | --- |
| Give every exact engine made-up input | Tried. It needs no new code, but breaks the promise. One of baton's own tests hung, and a program that looks up each call's request would crash |
| Send made-up requests through the pipeline | Not built. The first stage still gets input that no client sent |
| Compare only the checksums of real work | Not built. Two replicas seldom compute the same input |
| Take a fixed specimen for the fleet, and vote on records as for other stages | Not built. Gateways would have to agree on it, and store a user's prompt in the directory |

## When all peers are silent

A newcomer whose peers gave no answer in 1 s was admitted unchecked. Two rules seemed to
conflict: a stage gets work only once it agrees with its peers, and a silent peer delays nobody. Waiting was rejected, since with no
directory a dead peer stays listed for hours.

Both hold if the peer has answered beforehand. A stage now tells each gateway its first specimen and answer, and a gateway replaces those
with any later ones from its own exams. A newcomer gets such a specimen. If it gives that answer, it is admitted at once. If not, it stays
unjudged until a peer speaks or all have gone, as it would in a vote on records. An earlier answer convicts nobody.

| In the simulator, with one silent peer | Before | After |
| --- | --: | --: |
| Wrong answers of 20, in three scripts with a flawed newcomer | 9, 17 and 9 | 0 |
| A sound newcomer's wait | 1 s | Under 0.1 s |

It costs one kind of message, and one specimen for each stage in a gateway's memory. That is mostly 128 KiB or less.

A gateway that has heard from no checked peer still admits the newcomer, also if it merely hears the newcomer first. It has no input
that it may send and no answer to compare with, so it can only wait or admit. A new fleet with one dead stage looks the same to it, and
there a wait would hold everyone up. Only a prompt kept in the directory would always avoid that choice. That remains as `silent-peers-admit-newcomer`,
and `WarmUp` removes it.
