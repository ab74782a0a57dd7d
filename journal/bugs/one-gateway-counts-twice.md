# A client counted one gateway as two, so a drain lost its stream

**Found by** a model tester (find "one-name-counts-twice").

**How it showed.** The Go client knew one gateway, as `localhost`. That one drained, and cut a stream whose slow reader came back too late.

**Cause.** The client sends `stay` only if it has no choice, and it counted every entry of its list: a name's retired stand-in, an address that had never answered, a gateway that was down, and both addresses of one that listens on IPv4 and IPv6.

**Fix.** None of those counts. A pulse's header `Baton-Process` shows which addresses lead to the same gateway.

**Test.** `TestOnlyAnotherGatewayThatAnswersIsAChoice`.

**Cost.** A stream that begins while the other gateways are down is finished by a drain, not handed off.
