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

## Paced traffic

Dense traffic hides the cost of waking a process. Paced traffic has 160 stage processes and 6,000 streams, and each stage holds an
output for 11 ms. baton's tokens cannot be paced from the driver, so the libraries' stages hold theirs too, in a queue with one timer.
They get the two savings that baton has: one thread, and outputs that leave together if they are due within a quarter of the delay.
Streams start evenly over one generation's length, or they would stay in one crowd.

One run at the start of this work, on 20 cores of a busy machine:

| Peer | Steps/s | CPU µs/step |
| --- | --: | --: |
| baton | 484,000 | 7.8 |
| Raw TCP | 511,000 | 4.3 |
| gRPC streams | 458,000 | 11.0 |
| NATS | 354,000 | 10.0 |
| Proto.Actor | 464,000 | 10.6 |

NATS fell behind the pace, which gave it larger batches. The line of ratios therefore shows steps a second beside CPU.

## Why not twice

Two attempts on 32 cores gave no figure for baton, probably for this reason. At 8 KiB, dense traffic fills the stages, and the driver took one refusal as fatal before any table was
printed. The release's driver failed so in one of three runs there. The driver now retries, and all nine of its runs gave a figure.

On 32 quiet cores, 55def934 does [1.40 times](../docs/performance.md#against-messaging-libraries) the best library's steps at 64 B, and the release 1.50 times. In each of three turns
a step took 5 to 10% more CPU than the release's.

The driver, which is the one gateway, used 0.92 to 0.99 cores in all nine runs of the two versions, while the eight stages were about 40% busy. Its protocol runs under one lock, so it is probably
the limit. It spends 0.48 to 0.63 µs on a step, and twice the libraries would need 0.43. Two gateways were not tried.

Profiles on three cores of a busy host show no one part to remove. The shares overlap a little.

| Process | Shares of its CPU, % |
| --- | --- |
| Gateway | Taking in messages 28, placement's ticks 19, system calls 16, Go's scheduler 10 |
| Stages | Taking in messages 18, finishing calls 18, system calls 16, the model 15, filling calls 14, ticks 6 |
