# The proxy can refuse a request that is billed (open)

**Found by** a model tester, about a dozen times while a fuzzer cut many connections.

**How it shows.** A gateway runs and bills a request, and its reply is lost. The next gateway refuses the request, and the proxy passes that on. The client's retry is billed again.

**Cause.** Until a gateway's 200 arrives, the proxy treats the request as new: one pass over the gateways, with no `--patience`. The ticket that would join the bills is the proxy's own, and ends with the refusal.

**Test.** `TestKnownARefusalAfterALostReplyIsBilled`. `TestARetryWithItsTicketAfterARefusalIsBilledOnce` shows that a client's own ticket avoids it.

**Not tried.** The proxy could go on for `--patience` after a try that got no answer. It must first tell such a try from one that never left, or a dead gateway would make every refusal wait 30 s. An overload that lasts would still leave a bill with no answer.
