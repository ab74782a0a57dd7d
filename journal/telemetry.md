# Traces by OpenTelemetry, and counting tokens

## Traces

Operators wanted a request's waits inside their own traces. A gateway already keeps a `Trace` for each generation, for `baton trace`.

| Option | Verdict |
| --- | --- |
| Start and end spans as things happen | The SDK would run under the gateway's lock, at the worst moment: when thousands of streams move at once |
| **Make the spans from the `Trace`, when the generation ends** | Chosen. It runs in a hook, outside the lock, and the two stories cannot differ |

The cost is that a gateway which is killed sends no span for its part of a request. The resumed part has `baton.resumes` above zero, and `baton trace` still has both.

A trace kept only the first and the longest wait. `TraceGaps` now keeps up to 256. It is off unless traces are exported, since nothing else reads them, so an unused exporter costs a token one test of a boolean.

The first rule made a span of each gap of 200 ms or more. With a model that takes 250 ms for a token, that is a span for each token. A gap must now exceed the stream's own mean by 200 ms.

`autoexport` picks the exporter from the standard variables in one call. It adds 3.2 MB to the program, of 44, for exporters that baton does not use. A switch between two exporters of our own would have been smaller, but is one more thing to keep in step with the standard.

## Counting tokens

`/tokenize` and `/v1/responses/input_tokens` read their body with the code that reads a completion, so the counts cannot drift apart. Only the checks of length are left out, since an application counts a chat in order to cut it.

With SmolLM2's tokenizer on a busy host, two letters took 1.3 ms, 4,000 tokens 9 ms and 40,000 tokens 130 ms. The first prompt of that size took 4.6 s, since long prompts have a tokenizer process of their own, which starts with the first.
