# A fair comparison with the libraries

## The problem

The first measurements of gRPC, NATS and Proto.Actor sent the whole activation round all five hops, the
driver's two included. baton's gateway sends and receives only a token, so at 8 KiB it would have carried
three activations for their five, and won partly by doing less.

## What changed

Every peer now carries activations only between stages. That made the libraries faster, and the goal harder.
With 1,000 generations, 8 KiB and the default `GOMAXPROCS`, on 16 shared cores:

| Peer | Five hops: steps/s | CPU µs/step | Three hops: steps/s | CPU µs/step |
| --- | --: | --: | --: | --: |
| Raw TCP | 1,402,000 | 6.1 | 1,632,000 | 5.4 |
| gRPC streams | 323,000 | 40 | 419,000 | 32 |
| NATS | 275,000 | 48 | 383,000 | 34 |
| Proto.Actor | 230,000 | 54 | 335,000 | 37 |

The three-hop figures are single runs of 0.5 s, and the others medians of three. At 64 B, steps/s stayed within 10%.

The other differences also favour the libraries. They work in place and keep 32 bytes a generation, where
baton's model writes to a log and keeps every position. They are credited with their best `GOMAXPROCS` for
each figure separately, and baton with its default only. That default is one thread in each stage, through `RunStage`;
[the cost of a step](cost-of-a-step.md) has the figures without it.

Ray, unary gRPC and TCP through a hub were dropped: each was slower than a peer that stays, so none could set a ratio.
