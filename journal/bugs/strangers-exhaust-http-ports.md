# With no key, headers exhausted a gateway, and probes stalled streams

**Found by** a model tester (report "guards").

**How it showed.** 4,800 requests with 3,600 empty headers each took a gateway past 2 GiB. Pipelined probes made streams wait up to 9 s, and slowed a stage to 1.4 tokens a second. 64 idle connections blocked a stage's `/livez`.

**Cause.** Each HTTP server had its own partial limits. None counted header lines. A refused request kept its headers for 60 s while net/http awaited its body. A pipelining connection's goroutine never waits, so it gets whole time slices. The metrics port had a cap with no eviction.

**Fix.** One function, `connlimit.Guard`, serves gateways, the proxy and the metrics ports. It counts a head's lines and bytes as they are read, gives an unread body 2 s, and closes a connection that pipelines. The metrics ports evict as the others do.

**Test.** `TestWhatOneConnectionMayCost` and `TestIdleConnectionsDoNotBlockProbes`.

**Cost.** A client that pipelines GETs must dial again after each answer. Each request with no body costs one more system call.

**What did not work.** Counting headers in the handler would be too late: a head that never ends never reaches one. The first count took two blank lines before a request for its end, though net/http skips them. Closing a pipelining connection at once reset it, so it is now half closed first.
