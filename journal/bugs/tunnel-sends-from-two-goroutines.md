# A tunnel sent from two goroutines at once

**How it showed.** A model tester's transport sealed each frame under a counter. About 2% of the resumes that gateways passed on were refused or cut.

**Cause.** A connection allows one sender. A tunnel sends its bytes from one goroutine, and its acknowledgements from another.

**Fix.** A lock around both. One goroutine for both would need a queue, and gain nothing, since `Send` never waits. A node's other sends are under its lock, or alone on their connection.

**Test.** `TestATunnelSendsFromOneGoroutineAtATime`.

**Cost.** A lock for each frame of a tunnel.
