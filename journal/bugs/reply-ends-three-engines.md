# A reply that crashed the parser ended three engines of one gateway

**Found by** a model tester, as a lead. It was reproduced in a test of the package, and not on real processes.

**How it showed.** The manual allows a reply two engines of a gateway. It ended three.

**Cause.** If the engine takes over 2 s to start, a resumable stream is cut after its first loss. Only its parser had counted that, so a resume at the same gateway began at 0.

**Fix.** The gateway remembers the reply that it cut, with the prompts that it suspects. A resume from that very token goes on from its count.

**Test.** `TestAReplyThatComesBackToItsGatewayEndsOnlyOneMoreEngine`.

**Cost.** An innocent reply fails if two engines die under the same call of it, as it already did with no resume between.

**What is left.** A resume at another gateway knows nothing of the first loss, so three can end in all. So can three of one gateway, if the client had missed tokens, or the bad one came late in a batch.
