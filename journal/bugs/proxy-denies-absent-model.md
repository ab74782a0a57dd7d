# The proxy said that a model that was down did not exist

**Found by** a model tester (report "formats").

**How it showed.** A proxy that started while one model's gateway was down gave 404 for that model, which SDKs do not retry.

**Cause.** Another model's gateway answered, and its 404 outranked a gateway that had never said what it serves. So would its 401, if the clusters have different keys.

**Fix.** While some gateway has never answered, a rejection by another model's gateway becomes 503.

**Test.** `TestAModelMayBeThatOfAGatewayThatHasNeverAnswered`.

**Cost.** With a dead URL in its list, a proxy gives 503 for a misspelt model too.
