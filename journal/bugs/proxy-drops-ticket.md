# The proxy replaced a client's ticket

**Found by** a model tester.

**How it showed.** Two tries with one `Baton-Ticket` got two ids and two bills through the proxy, and one at a gateway.

**Cause.** The proxy made a ticket for its own retries, and set it over the client's.

**Fix.** A request has one ticket from end to end. The proxy makes one only if the client's would not count. Passing a stale one on would let the proxy's own retries be billed twice, so both now read tickets with package `ticket`.

**Test.** `TestAClientsOwnTicketIsKeptWhileItCounts`.

**Cost.** None.
