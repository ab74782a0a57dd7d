# An engine on llama.cpp

## The problem

A model tester who tried to adopt baton on CPUs stopped at the engine. The PyTorch one made 17 tokens a second where `llama-server` made 83, took no quantized weights, and had no structured output. llama.cpp's own way of splitting a model over TCP aborts when a worker dies. A first experiment in C++ showed that libllama can be an exact stage, but at 0.3 to 0.9 of `llama-server`'s speed. [llama-cpp-exactness.md](llama-cpp-exactness.md) is about that cost. This entry is about the rest.

## Where llama.cpp comes from

| Source | Found | |
| --- | --- | --- |
| conda-forge's build 9222 | No AVX in its CPU backend: 80 against 153 tokens a second for one stream, and 145 against 598 for a prompt. No RPC, and no headers for the chat library | Lost |
| Debian 12 | No package | |
| A copy in this repository | 187 files of architectures to keep up with | Not allowed |
| The source archive of llama-cpp-python 0.3.38, which holds llama.cpp f5e6915 | pip checks its SHA-256, and it is fetched in 8 s | Chosen |

Only llama.cpp's folder is unpacked, and no file in it is changed. The cost is a compiler on the build machine, and 9 CPU-minutes. That is with `-O1` for everything outside the inner loops, one instruction set, and without the common library's downloader and argument parser. The archive's files were dated after this machine's clock, which made ninja loop for ever, so they are unpacked with today's date.

## The binding

| | A call | Templates, tool calls, schemas | What is installed |
| --- | --: | --- | --- |
| yzma 1.33, which loads shared libraries without cgo | 150 ns | Its own templates and parsers, and no schema converter | The program, five shared libraries and libffi |
| cgo and a C header of our own | 36 ns | llama.cpp's, which has 82 templates in its tests | One static file |

I had expected to choose yzma, and the time of a call does not matter. Two things need C++ whichever is used: llama.cpp's chat library has no C interface, and the exact kernels need vector instructions. Once that C++ is there, yzma would only carry about ten calls that go beside it. So Go has the flags, files, Hub, cuts, fields and the tokenizer's protocol, and C++ has the graph, the cache, the kernels and a thin layer over llama.cpp's samplers and chats. Sampling is on the C++ side so that a batch's rows are sampled on all threads.

The Go files need only our own header, so the linter runs without llama.cpp. The module has no requirements of its own: `go.work` gives it baton's, so it cannot fall behind them.

The program is static. That also pins the C library's `sinf`, `cosf` and `expf`, which RoPE and the samplers use.

## In the stage's process, or behind `--engine`

The first experiment spoke the engine protocol. A frozen child then held its streams for 23 s, and the goal is 1 s with no setting. To notice that within a second needs a new timer, which a starved machine would trip. In the stage's own process, the engine's freeze is the stage's, which heartbeats already notice in about 200 ms. It also saves a copy and 50 µs for each call.

The price is that a crash in llama.cpp looks like a kill, so a request that causes one is found more slowly. The code most likely to crash is what reads clients' text: Jinja, regular expressions and grammars. Gateways therefore run that in child processes, through the part of the engine protocol that they already use. A request's grammar is built there first, so none that crashes while it is built reaches a stage.

## Threads

ggml's threads spin at a barrier after every operation, so two stages that share a core stall each other. ggml runs on one thread here, and the products, attention and large row operations go to a pool whose caller waits only for tasks that have begun.

The first default gave each stage on a machine an equal share of its cores. `up` has four stages, so on four cores a lone stream got one thread: 0.66 of `llama-server` for the 135M model. Now a stage counts, at each call, the stages that are in a call, by locks on the program's file. That gave 0.86, and 32 streams stayed at 2.2 to 2.3 times. Those are two runs each on a busy host. The equal shares are in commit c4fdb0f1.

## What llama.cpp's chat library did not do

Each of these was found by a test with random weights, where only a grammar can make a reply valid.

- **Clients could write special tokens.** It tracks which parts of a prompt are the client's, but `llama-server` ignores that, and the tracking is lost in `tojson`. With it alone, a tool's description and a past call's arguments added four marks of turns to a prompt. Now each spelling gets a private mark before the template runs.
- **A required call could be put off for ever.** The grammar allows any text first, and a random model wrote 4,096 tokens of it. The grammar that normally waits for a call's opening mark is now used from the first token, and the reply may not end before the call.
- **`parallel_tool_calls: false` allowed three calls** with one template. The parser now ends the reply at the second.
- **With SentencePiece, a schema was refused.** The grammar begins before the template's last words, and the tokenizer put a space into those.

A stage sees only a request's fields and tokens, so the grammar and the parser are made for a chat of one made-up message.

## Several choices

One generation with `n` branches would have touched cursors, bills, copies and the proxy. Each choice is instead a request of its own, made by the first server that reads `n`, and the replies are joined. The prompt is computed and billed for each choice, unless one finds it cached. Two things broke first: the proxy's shortcut wrote to a connection that a choice does not have, and the Python SDK's stream helper failed when choice 1 came before choice 0.

## Capacity and slices

`Limits.Capacity` lowers the stage's memory to that many positions of state, so admission and preemption need no new rule. In its test, an engine that declared 4,000 positions had been given 7,298. It wastes the share that logs take. A limit on the number of states has no such translation and is not built; this engine needs neither, since it has its own cache.

The first experiment got prompts one position at a time. `Limits.Slice` ends that: a fake model's prompt of 333 went from 68 short slices to at most a few. The GGUF engine declares none yet, since reading its weights is a large fixed cost and the 135M model already got slices of 20 to 80. But a slice of 32 gained with the 1.7B shape and a burst of 32 streams: 89 tokens a second (78 to 93) against 68 (58 to 81), three runs each. The longest pauses rose from 0.24 to 0.63 s to 0.66 to 0.82 s. That is close to the second that a fault may cost, so measure it with faults before declaring it.

## Not done

- The PyTorch engine still names its threads and its processor in its version. On this AMD machine its products gave the same bits for 1 to 16 threads, in 18 shapes and types. But oneDNN chooses its kernels by the processor, and no Intel machine was at hand. A wrong guess would fail generations, so they stayed, until [each stage checked its own](threads-and-processors.md).
- No GGUF repository could be reached, so downloads are tested against a mock. The benchmark converts SmolLM2 from its publisher's weights. The quiet machine could not fetch those, so its first figures were for random weights. [several-tokens-a-pass.md](several-tokens-a-pass.md) has those for trained ones.

A later try against a real mirror of the Hub failed: it lists no digests, so the client saw no file at all. The client now asks for those in a file's headers, and has fetched SmolLM2's safetensors that way.
