# `trace` invented a resume when a gateway changed its name

**Found by** a model tester (report "operator").

**How it showed.** A stream that completed on one connection was told as completed, and then resumed and interrupted.

**Cause.** Its start and its end carried the gateway's name of the moment, and were joined only if those were equal.

**Fix.** A trace keeps the name at acceptance. Records are joined by the id and the instant of acceptance alone, which also mends those already on disk.

**Test.** `TestAGatewayThatChangesItsNameResumesNothing`.

**Cost.** None.
