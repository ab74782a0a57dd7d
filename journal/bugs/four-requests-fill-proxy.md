# Four small requests filled the proxy

**Found by** a model tester.

**How it showed.** After four unstreamed batch chats with 20 `top_logprobs` and a `max_tokens` of 100,000, chats of 100 KB got 429. The proxy held 36 MiB.

**Cause.** [An earlier fix](whole-replies-exhaust-proxy.md) reserved log-probabilities by `max_tokens`, from the pool that bodies use.

**Fix.** A forecast can refuse only another forecast, so they have their own pool. Bytes that do come are charged beside the bodies. A new `flex` request takes from either pool [as batch work](batch-memory-refuses-priority.md).

**Test.** `TestForecastsAndBatchWorkLeaveRoomForOtherRequests`.

**Cost.** Bodies may fill their pool before the forecasts come true, and the proxy then holds both budgets. It has no key file, so it knows batch work only by `service_tier`.

**What was rejected.** Limiting only batch work would leave the fault to four standard requests.
