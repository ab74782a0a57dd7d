# Exact answers on llama.cpp, at no cost in speed

## The problem

A stage that takes a generation over must compute the same bits as the one that was lost, in other batches. llama.cpp does not. It chooses kernels by the number of rows, and attention adds in the order of its cache's cells. With Q4_K_M weights, logits moved by up to 1.4 between schedules, and none of eight chats had the same bytes alone and together in `llama-server`.

## Three ways

| | One stream | 32 streams | A prompt of 2,000 | |
| --- | --: | --: | --: | --- |
| llama.cpp as it is | 53 | 172 | 180 | Not exact |
| Hold it to one kernel: pad calls to four rows, at most 60 rows of a sequence, never reuse a cell, force tiled products | 17 | 168 | 124 | Exact |
| The same with no padding, and only its plainest kernels | 46 | 88 | 69 | Exact |

Those are tokens a second from the first experiment, for a 1B model in Q4_K_M on four threads. The goals were 0.9 of llama.cpp for streams and 0.8 for the prompt, and no choice among its kernels meets all three. Each is fast for one size of batch.

The lead that I was given was to let state depend on the prompt's length: fast kernels for prompts, and others for replies. I did not build it. It mends only the prompt, since a batch of 32 replies must still round as one reply does. And a reply could no longer serve as the cached start of the next turn.

The third way is to write the two kernels that matter, so that one arithmetic is fast at every size. In llama.cpp's dot products, a vector's lanes are parts of one sum, which are added up at the end, and its kernels for batches order them otherwise. In ours, **the lanes are 32 different outputs.** Each output's sum is then a plain loop over its inputs. Tiles of one row or six, any number of threads, and vectors of 8 lanes or 16 all perform the same operations on it. Weights are repacked once for that. Attention does the same, with keys stored by dimension and positions in the lanes.

That also ended the need to pin an instruction set for a mixed fleet. The rest of ggml is built for AVX2 alone, and our kernels give the same bits on AVX2 and AVX-512. The test runs both on one machine; no second kind of processor was at hand.

These are tokens a second with no network, on four threads of an idle AMD EPYC, beside `llama-bench` from the same source. Each is one or two runs, with random weights in SmolLM2's shapes. `docs/gguf.md` has the figures over HTTP.

| | 1.7B Q4_K_M: one stream | A prompt of 512 | 135M Q8_0: one stream | A prompt of 512 |
| --- | --: | --: | --: | --: |
| llama.cpp, built for that processor | 34 | 107 | 177 | 781 |
| Ours, the best kernels for it | 36 | 181 | 188 | 1,266 |
| llama.cpp, built for AVX2 | 35 | 90 | 179 | 846 |
| Ours, AVX2 | 38 | 159 | 147 | 1,288 |

I did not record that machine's instruction set, and the pairs are so alike that it may have had no AVX-512. On a busy host that has it, the 1.7B prompt ran at about 235 with AVX-512, and at 109 to 165 with AVX2. One stream waits for memory: 36 tokens a second is 38 GB/s of weights. So only speculation can speed it up much.

Giving large norms, sums and RoPE to the pool too gained 19% by itself on the 135M prompt at 16 threads (2,845 against 2,397), and 12% on the 1.7B (507 against 452). At four threads it was within the noise. Sixteen threads give only 2.2 to 2.8 times what four do, and I have not found why.

## Cutting the model

The first experiment wrote a new GGUF file for each stage, with its layers numbered from 0. Of 150 small models from llama.cpp's own tests, 28 then gave other logits with no error, probably where something depends on a layer's number or on the number of layers.

Now every stage has llama.cpp build the graph of the whole model. Its callback for debugging sees each node before any is computed, so the stage switches off the other layers' nodes and puts the incoming activations in place of one. The same callback swaps in our kernels. If a layer needs more of an earlier stage than the residual stream, the stage says so when it loads.

| Of the 150 models | New files | One graph |
| --- | --: | --: |
| The same bits when cut, also with moved state | 84 | 98 |
| The same bits, but no export | 9 | 0 |
| Silently different | 28 | 2 |
| Refused, or a crash | 29 | 50 |

The two columns are not quite the same test: the first had mostly 8 layers, cut in half, and the second has mostly 2, cut after each. Gemma 1 and 2, GPT-2, GLM-4, SmolLM3 and Qwen-VL became exact. DeepSeek 2 and Qwen3-Next were lost, since latent attention and recurrent layers have no kernel here. Of the two that differed, Gemma 4 appears to attend for only some rows, which is now refused. CogVLM was not looked into. Four models with sparse or latent attention crashed. So the list of architectures stays, with 63 that are well known among those that passed.

The costs: each stage builds the whole graph when a call's shape changes, which did not show in a profile, and `model.cpp` and `graph.cpp` use headers that are not public. A new llama.cpp may need changes there.

## Our own cache

Since attention is ours, so is the cache. llama.cpp's is never written. That removed its limit of 256 sequences, its fixed pool, the repacking when that filled, and the parsing of its private format for exports, whose cost grew with the pool: 32 to 381 µs for one position.

## What it costs elsewhere

- About 650 lines of C++ kernels to keep, for 15 types of weights. Q2_K and the IQ1 to IQ3 types go through ggml's dot product, which is exact but gains nothing from a batch.
- They are for x86-64 only, so there is no Arm, AMX or GPU.
- Packed weights are private memory, so two replicas on a machine do not share them.
- Answers are not `llama-server`'s. For SmolLM2-135M, the logits after 200 tokens differ from llama.cpp's by 0.04% of their spread in F16, and by 4% in Q8_0, where both round their inputs to 8 bits.

## Wrong guesses

- I expected llama.cpp to leave a mapped file unread. It reads all of it when it loads, so the model is loaded with no data, and its tensors are then pointed at our own mapping.
- I put each token before its activations, and refused one outside the vocabulary. baton checks stages on made-up activations, so every stage but the first failed its warm-up.
