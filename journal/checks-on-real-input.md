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
