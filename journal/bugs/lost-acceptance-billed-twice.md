# A request whose acceptance was lost was billed twice

An outside record found it. A cut came between a request's arrival and its 200. The gateway wrote a short answer into the dead connection, and recorded it as completed. The proxy had no cursor, so it sent the request to another gateway, which gave it a new id. `baton usage` counted both.

Summing by a value that the client chooses would let a client pay once for many requests. So the proxy's ticket is only an input to the id, beside the whole request and the cluster's secret. Two tries with one id also have one seed, and so one answer.

The second try is still a new request to the stages, so it computes again what the first did. If the proxy's clock is over two minutes off, the ticket does not count.
