# Threads and processors in the Llama engine's version

## The problem

An exact model's settings named the process's own instruction set and its number of threads. A gateway computes nothing, but with
another processor or no `--threads` it had another version than its stages, and used none of them.

## Threads

A library may split a sum among threads, and nothing promises that it does not. So the number is no longer named, and each stage
checks it when it loads, against one thread:

- Each shape of product, in each height of tile, on the input whose whole result is rounding error. Heights that differ are not used.
- One layer, at the start of a context and after 300 and 1,100 positions. That covers attention, norms, RoPE and the activation.

If the standard tile or the layer differs, the stage says so and goes on with one thread. Sampling works on single rows, which torch does not split.
On an AMD EPYC, three threads gave the bits of one in all six shapes and types of `test_exact.py`. No Intel machine was at hand, which is why it is
checked and not assumed.

Running torch on one thread, with a pool of our own for blocks of columns, would need no check. It was not built, since Python would hand
over 200 products a token to the pool.

## The processor

| Option | Outcome |
| --- | --- |
| Leave it out of the version, and let the book of answers keep unlike stages apart | Rejected on paper. Sound machines would be shut out as faulty, and three of each kind would stop the stage |
| A flag whose default is the process's own | A gateway would still differ by default |
| **A flag whose default is AVX2 on every x86 machine** | Kept. torch, oneDNN and MKL are limited to it, so AVX2 and AVX-512 machines share a version. A stage that lacks it is refused, with the flag to give |

Other architectures keep their own name, so an x86 gateway of ARM stages needs `--cpu`.

**The cost.** These are tokens a second for SmolLM2-135M on one core of an AMD EPYC with AVX-512. Each is two runs of `speed.py --ways exact --cpu NAME`, side by side on a busy host.

| `--cpu` | Prefill, 16 × 40 | Prefill, 1 × 2,000 | Decode, 1 × 40 | Decode, 16 × 40 |
| --- | --: | --: | --: | --: |
| `avx2` | 223, 171 | 121, 149 | 13, 9 | 63, 66 |
| `avx512` | 283, 351 | 166, 204 | 13, 11 | 83, 101 |

So batches and prompts lose about a third by default there, and one stream little. That AVX2 gives the same bits on an Intel machine as on this one was not tested.
If it does not, the book of answers keeps the two apart, as it did before.
