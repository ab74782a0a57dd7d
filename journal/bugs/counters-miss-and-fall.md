# Refusals reached no alert, and a key's counters fell

**Found by** model testers (reports "operator" and "formats").

**How it showed.** After 100 answers of 429, `baton_gateway_refused_total` was 0. Replacing a key under one name made its counters fall, so Prometheus counted its use twice.

**Cause.** Only the owner counted refusals, and the HTTP server refuses before it. Counters were kept by key and summed by name.

**Fix.** The server adds its refusals to the gateway's. Counters are kept by name.

**Test.** `TestTheServersOwnRefusalsAreTheGateways` and `TestANamesCountersOutliveItsKeys`.

**Cost.** None.
