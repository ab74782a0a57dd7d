# A request near the limit on bodies was lost in a drain

**Found by** a model tester.

**How it showed.** The proxy's request was accepted, its gateway drained, and 30 s later the stream ended with `gateway_lost: HTTP 413`.

**Cause.** A resume is the same body with the tokens seen, and it had the same limit.

**Fix.** A request with a cursor has 12 more bytes for each position of the model, and 16 KiB, at a gateway and at the proxy. The cursor need not be signed, since an unsigned resume works too, and a false one is refused once it has been read.

**Test.** `TestABodyAtTheLimitCanBeResumed`.

**Cost.** The largest body is 44 MiB. The budget for all bodies is the same.
