# Exact batches in the Llama engine

The exact engine computed one position at a time, because a product rounds differently for different numbers of rows. So it read every weight for each position of a prompt. With SmolLM2-135M's shape on one core, prefill ran at 22 tokens a second, against 240 for the inexact engine.

## What depends on the batch

| Part | Cause | Now |
| --- | --- | --- |
| Matrix products | The library picks its order of additions by the shape | Rows are padded to tiles of a few heights. Each shape of weight is probed at load, and only heights that round alike are used |
| Attention | The same, and the number of keys differs | Tiles of 4 positions begin at multiples of 4, so a position always has the same row of the same shape |
| SiLU | Elements after the last whole vector take a scalar path | One call for each row |
| RoPE | It could do the same; this was not seen | A table, computed in fixed blocks |

Taking out any of the first three fails `test_exact.py`. `baton modeltest` passes the trained model as exact, in 170 s on one core, which is too long for CI. The exact and inexact engines now share one forward pass, and the type that cut a step into single positions is gone.

## The result and the roofline

These are medians of three runs on one core of a quiet machine; `docs/llama.md` has the table. The core read 21 GB/s and multiplied at 76 GFLOPS. A step reads 538 MB of weights. A position costs 212 MFLOP in the layers, 57 in the head, and 69 for each 1,000 keys.

| Tokens a second | Limit | Exact before | Inexact before | Exact | Inexact |
| --- | --: | --: | --: | --: | --: |
| Prefill, 1 × 40 | 358 | 22 | 240 | 197 | 233 |
| Prefill, 4 × 500 | 332 | not run | 325 | 249 | 295 |
| Prefill, 1 × 2,000 | 270 | not run | 234 | 197 | 224 |
| Decode, 1 stream | 39 | 18.6 | 20.6 | 17.6 | 18.3 |
| Decode, 16 streams | 283 | not run | 95 | 101 | 103 |

Exactness costs up to 1.2 times, or 1.3 against the earlier inexact engine. The inexact engine decodes 4 × 500 faster than before (44 against 32), and lost up to a tenth elsewhere, which is about the spread of the runs.

Decoding is under half of its limit, as transformers' is. In a profile of one stream, a third of the time went to small tensor operations outside the products. Removing those means writing each family's layers again, which was not done. With 4 threads, batches are up to 1.7 times slower than transformers'; the loops over tiles and rows are the likely cause.

## Each choice by itself

These are single runs on a busy machine with faster cores, so a difference under a quarter means little.

| Variant | Prefill, 16 × 40 | Prefill, 1 × 2,000 | Decode, 1 × 40 | Decode, 16 × 40 | Decode, 1 × 2,000 |
| --- | --: | --: | --: | --: | --: |
| As kept, two runs | 492, 437 | 311, 315 | 23, 20 | 154, 185 | 15, 12 |
| torch's own product, with no packed weights | 271 | 215 | 12 | 85 | 10 |
| Only tiles of 8 rows | 260 | 243 | 15 | 122 | 11 |
| SiLU in one call, which is not exact | 547 | 331 | 22 | 165 | 20 |
| Attention tiles of 1 | 448 | 191 | 26 | 190 | 17 |
| Of 8 | 397 | 339 | 22 | 171 | 13 |
| Of 16 | 496 | 311 | 22 | 145 | 10 |

For one attention tile over 2,048 keys, making a group's heads rows of one product went from 928 to 779 µs. Storing the cache by head then gave 580.

## What failed

- **One fixed tile with torch's own product** was the first plan. Eight rows cost 2.1 times one row there, so a lone stream would have halved its speed. With weights packed for oneDNN they cost 1.4 times.
- **oneDNN's public route,** `to_mkldnn`, took 30 ms for 8 rows where the packed one took 17. So the engine uses two of torch's private operators. Without oneDNN, and in `float16`, the same probe runs on torch's own product.
- **oneDNN is almost invariant by itself.** Every height from 2 to 512 that was tried gave the same bits, but 1 did not. Nothing promises that on another CPU, hence the probe.
- **A probe with random values is too weak in 16 bits,** where the last rounding hides the order. The probe's terms now cancel, so its whole result is rounding error.
- **A kernel in C** could be exact across CPUs too. It was not built, because the package would need a compiler.
