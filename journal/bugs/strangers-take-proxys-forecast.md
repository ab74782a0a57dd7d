# Clients with no key took the proxy's room for log-probabilities

**Found by** a model tester.

**How it showed.** Beside 24 keyless connections, 40% of a good key's unstreamed requests for log-probabilities got 429.

**Cause.** [The forecast](four-requests-fill-proxy.md) was reserved before any gateway had seen the key.

**Fix.** The key is checked first, as for a large body.

**Test.** `TestAnUnknownKeyReservesNoForecast`, which failed without the fix.

**Cost.** One more question to the gateways for each such key, every 10 s.
