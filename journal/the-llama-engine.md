# The Llama engine

A chat product could not adopt baton without first writing an engine. `python/llama` is one to use or to copy.

## Batching

transformers' cache holds one padded batch, whose members start together. A stage's batch changes at every call, and mixes prompts with single steps.

| Option | Outcome |
| --- | --- |
| Pad and stack the caches for each call | Not built. It copies every cache for every token |
| Write the layers again | Not built. Each family and each kind of RoPE would need its own code |
| Keep transformers' layers, pass the batch as one sequence, and register an attention that splits it | Kept. Four families gave `generate`'s tokens with no code of their own |

## Exactness

Declared exact, the batched engine fails `modeltest` at its first stage, even in float32 on one thread. So at first batching needed `--inexact`, and `--exact` took one position at a time, until [exact batches](exact-batches.md) replaced that. On one core of a shared machine, with 4 layers of width 1,024, the best of several calls took:

| Call | Batched | `--exact` |
| --- | --- | --- |
| One step | 16 ms | 20 ms |
| 16 generations' steps | 47 ms | 287 ms |
| A prompt of 64 tokens | 106 ms | 1,080 ms |

## Testing a tool call

Random weights call no tool, and a forced call has no end. Scripting the tokens would leave the model out of the test. So the test trains its tiny model until it knows one conversation by heart. A stage stalls at a fixed token within the arguments, and is killed there.

[A trained model](a-trained-model.md) came later. No GPU has been tried.
