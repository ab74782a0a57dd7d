# A burst with log-probabilities exhausts a gateway (open)

**Found by** a model tester.

**How it shows.** 300 small requests for 60,000 tokens with 20 log-probabilities take a gateway past 1.5 GiB.

**Cause.** They are accepted while they are small, and a debt has no bound.

**Test.** `TestKnownABurstMayOutgrowTheMemoryManyTimes`.

**Options, none built.** A forecast like [the proxy's](four-requests-fill-proxy.md) would refuse ordinary streams with a high `max_tokens`. Pausing the generations of a key in debt would not, but one must always go on, or none frees anything.
