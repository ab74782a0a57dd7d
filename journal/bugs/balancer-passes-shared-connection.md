# The shipped HAProxy let clients open shared connections

**Found by** a model tester.

**How it showed.** A client upgraded its connection through the balancer, and got 200 inside it for a path that the balancer denies. The connection also outlived its key.

**Cause.** The upgrade's path is under `/v1/`, and its key was checked only once.

**Fix.** The balancer drops `Upgrade`. When a key is removed, a gateway tells its shared connections to open no more streams. It refuses new ones 2 s later, and closes each connection after its last stream.

**Test.** `TestClientsReachOnlyTheAPIAndThePulse` and `TestARemovedKeysSharedConnectionEndsAfterItsStreams`.

**Cost.** A proxy of 95bd87c2 ignores the warning, and is refused on that connection until its streams end. So upgrade proxies first.

**What was rejected.** Denying the path misses `/v1/%62aton/streams`. Closing the connection at once would cut other keys' requests, since a proxy sends them all over it.
