# Streams of one long document filled a gateway

**Found by** a model tester.

**How it showed.** Of 1,000 streams with one document of 100,000 tokens, about 270 got 429. The last release refused 14.

**Cause.** Each kept its own copy, which [had begun to count](unread-token-lists-exhaust-gateway.md) against 256 MiB.

**Fix.** Generations share the equal blocks of their prompts, and so do an engine's parsers. A key pays once for what its prompts begin with.

**Test.** `TestStreamsOfOneDocumentPayForItOnce`, which failed without the fix, and `TestASharedBlockLastsUntilItsLastArrayIsFreed`.

**Cost.** A map entry for each 128 tokens that are kept. A stream that runs in another cell still keeps a whole copy at its own gateway, to send it again, and pays for that.

**What was rejected.** A larger budget would let one key exhaust a small gateway again. Sharing only whole prompts would miss different questions about one document.
