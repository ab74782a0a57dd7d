# An old proxy dropped tool calls from a whole reply

**Found by** a model tester (report "clients").

**How it showed.** Through the proxy of 3aab045, an unstreamed chat with tools got 200, empty content and no calls.

**Cause.** That proxy asks for a stream and adds up only its text. A gateway could not tell it from a newer one.

**Fix.** The proxy marks its `Via`. A gateway refuses a new request from an unmarked proxy if the reply may have more than text and the request asks for usage, as every unstreamed one does.

**Test.** `TestAProxyThatWouldDropAReplysDetailsIsRefused`.

**Cost.** The proxy of a027db7 is right, but is refused too, so proxies must be upgraded before gateways. Its running streams still resume.

**What did not work.** The two old proxies were compared for anything that tells them apart. They send the same headers and bodies, and the older accepts every chunk that the newer does.
