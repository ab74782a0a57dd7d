# Streams of one long document fill a gateway (open)

**Found by** a model tester.

**How it shows.** Of 1,000 streams with one document of 100,000 tokens, about 270 get 429. The last release refused 14.

**Cause.** Each keeps its own copy, which [now counts](unread-token-lists-exhaust-gateway.md) against 256 MiB.

**Test.** `TestKnownStreamsOfOneDocumentEachKeepACopy`.

**Options, none built.** A larger budget would let one key exhaust a small gateway again. Generations could share the tokens of a common prefix, and pay for them once.
