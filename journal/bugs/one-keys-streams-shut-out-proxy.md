# One key shut other keys out of the proxy

**Found by** a model tester.

**How it showed.** One key opened and closed empty streams on shared connections of its own. Another key's requests through the proxy got 503.

**Cause.** All shared connections had one queue of streams to be accepted, and a stream that found it full was closed.

**Fix.** Each connection has its own queue, and they take turns. When 4,096 streams wait in all, a connection is not read until its own have been accepted. So nothing is refused. Shared connections are also divided among keys, as requests are.

**Test.** `TestAPeerThatOnlyOpensStreamsTakesBoundedMemoryAndShutsNobodyOut` and `TestOneKeyCannotHoldEverySharedConnection`.

**Cost.** In such a flood, each of the proxy's new requests waits for one stream of every other connection.

**What was rejected.** A backlog of 1,024 for each connection, with no total, lets 1,000 connections hold 32 GiB. A share of the backlog for each key would punish the proxy's other clients, since its connection is opened with whichever key came first.
