# The test of HAProxy's timeouts depended on the size of socket buffers

**Found by** a model developer, when `TestAFrozenGatewaysStreamsTimeOutWhateverTheirSize` failed once. Its message was lost.

**Cause.** The test read its five streams one after another, and none before the freeze. Tokens that do not fit the sockets back up into HAProxy, which does not time a gateway out while it waits for the client. Reading in turn also hid a cut that came too early.

**Fix.** Each stream is read from its start, and timed by itself. The limits are the same.

**Test.** With `tcp_rmem` and `tcp_wmem` at 4 KiB, the old test fails and the new one passes.

**Not proved.** That this was the one failure. Its length fits a last timeout that began 8 s late, when that stream was first read, but the old test never failed again with the default buffers.

**Wrong guesses.** That a short stream stood still behind the long prompts (no gap over 1.2 s in 60 starts), and that those made the gateways unready, so that HAProxy used its last backend (never in 16 starts).
