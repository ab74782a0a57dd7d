# A draining gateway left while its streams were on their way back

**Found by** a model tester.

**How it showed.** In a rollout, one old gateway froze just as the other began to drain. All 16 streams failed.

**Cause.** The gateway stayed a fixed 750 ms after its last hand-off. A resume that came back through a gateway of the new version took over 1 s.

**Fix.** After that time it dials its successors, and leaves once one has answered. If none does, it stays 4 s more.

**Test.** `TestADrainingGatewayStaysForItsStreamsWhileNoSuccessorAnswers`.

**Cost.** One handshake more in a drain.

**What lost, by argument.** A longer fixed stay slows every drain. Another order in the proxy does not help behind a load balancer.
