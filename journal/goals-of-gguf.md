# The goals of the GGUF engine, one by one

Ratios are baton's speed over llama.cpp's, for the 135M model and then the 1.7B. They are from a quiet machine at 6a69bc17, unless marked. [The manual](../docs/gguf.md#speed) has the speeds.

| Goal | Latest figure or test | What stands in the way of a miss |
| --- | --- | --- |
| One command installs it, and one serves a file | `make gguf`. The program, copied out of the checkout, served a file | |
| It serves a Hugging Face name | Tested against a mock and a mirror | **Not shown on a real GGUF repository.** None could be reached |
| Stages slice the model, and the last gets fewer layers | `TestLastStageGivesUpLayersForTheHead` | |
| `response_format`, `.parse()` and `n`, through kills | OpenAI's Python SDK, with `n=2` and a schema, got the same answers through a kill | |
| Exact by default, with a list of proven architectures | `make test-gguf-architectures`, `TestWhatCannotBeServedIsRefusedByName` | |
| Threads and processors make no version | `TestVersionFollowsTheWeightsAndNotTheMachine`; [the PyTorch engine](threads-and-processors.md) | |
| Engines declare capacity and a least slice | `TestAnEngineNeverHoldsMoreThanItsCapacity`, `TestPromptsComeInSlicesThatTheEngineFindsUseful` | |
| Drafts change no byte, and repeat no step | The benchmark compares every answer. `make sim MODE=drafts` | |
| CI kills a stage in mid-answer | `TestAnswersKeepTheirBytesWhenAProcessIsLost` | |
| RPC, four stages, 32 streams: 2 | 3.2 and 2.9, with no drafts | |
| RPC, two stages, a stream that quotes: 2 | 4.0 and 2.5; 4.4 for the 1.7B at 41b520a9. Against RPC's own speculation, 1.9 and 3.1 | |
| The same, one that edits: 2 | 3.4 and 4.2; 2.4 for the 1.7B at 41b520a9. Against RPC's own speculation, 2.6 and 2.2, and then 1.3 | |
| `llama-server`, one stream: 0.9 | 1.3 and 1.7, with no drafts | |
| `llama-server`, 32 streams: 0.9 | 1.3 and 1.6 | |
| `llama-server`, a prompt of 2,000: 0.8 | 1.4 and 1.6 | |
| Unguessable text, one stream: 0.97 | 1.04 and 1.05 | |
| Unguessable text, eight streams: 0.97 | **0.95** over 105 pairs, and 1.00 over 30, at 41b520a9 on a busy host | Noise: with no drafts on either side, sets of 30 pairs gave 0.97 and 1.06. Wrong drafts are 1 to 4% of the tokens, and right ones nearly as many. See [several tokens in a pass](several-tokens-a-pass.md) |
| A kill or freeze: the same bytes, within 1 s | The 1.7B's worst were 0.63 s in six kills, and 0.82 s in three freezes, at 41b520a9 on a busy host | |

## Running the benchmark whole

- A new date on `llama.cpp.txt` removed the converted models too. They now stay.
- One mirror of the Hub could not list a commit's files, so the four that the conversion needs are fetched by name.
- The quiet machine built everything with `make bench-llama-cpp` in under four minutes, and ran every case, seven at a time. A second visit, for 41b520a9, ran out of time in its build.
- One run in a single command, at the lowest priority under a load of about 90, stopped at the 1.7B model's 32 streams. Two of baton's replies ended short. The client did not yet print a stream's error, so the cause is unknown. `llama-server` was pausing for 10 s there, so the limit of 30 s with no progress is a guess. That case passed when it was run again on a calmer host.
- A second such run passed that point, and was stopped for lack of time. So **no run in a single command has reached its end.** On shared cores llama.cpp was several times slower than on quiet ones.
