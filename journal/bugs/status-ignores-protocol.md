# `status` missed a gateway whose protocol had no stages

**Found by** a model tester (report "operator").

**How it showed.** In an upgrade that kept the model's version, a new gateway refused everything while `status` had no warning.

**Cause.** Outages, and the page's "only holder", grouped processes by their model's version. A route also needs one protocol.

**Fix.** One type, `status.Group`, says what may share a route, and all three places use it.

**Test.** `TestAGatewayNeedsStagesOfItsOwnProtocol` and `TestAStageOfAnotherProtocolIsNoPeer`.

**Cost.** None.
