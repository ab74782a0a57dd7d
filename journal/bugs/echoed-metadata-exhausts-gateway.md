# The metadata of responses exhausted a gateway

**Found by** a model tester.

**How it showed.** A gzipped body of 260 bytes held 0.75 MiB while its stream ran. About 1,340 streams passed 1 GiB.

**Cause.** A response's opening repeats its metadata, tools and instructions twice. Two buffers kept that size for the whole stream, and nothing counted them, or the copy for the ending.

**Fix.** Events are written straight into the stream's buffer, and a large buffer is dropped after its write. What is left is on [the request's tab](unread-token-lists-exhaust-gateway.md), at a gateway and at the proxy.

**Test.** `TestARunningResponseKeepsOneCopyOfWhatItEchoes`. Now 2,500 such streams peak at 626 MiB.

**Cost.** Large instructions and tools count against their key's memory.

**What went wrong.** The first test passed without the fix. It waited up to 40 s for the memory to fall, and its held streams failed as stalled after 30.
