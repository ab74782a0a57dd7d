# A request that got no answer started afresh at the next gateway

This is also `abandoned-request-runs-after-cut`.

**Found by** a model tester.

**How it showed.** The proxy lost a gateway's packets for 1 s, and 7 of 16 requests ran their steps twice. After a cut both ways, TCP delivered abandoned requests, which ran again.

**Cause.** A ticket gave both tries one id, but only a request with a cursor looked for earlier work.

**Fix.** Whatever may have started is resumed. Before a gateway admits a request with a ticket, it has every cell ask its stages for that completion. The question stops an earlier try, and makes stages refuse one that comes late. If one is found, the request resumes in that cell. Otherwise it is a new request, with its cached prefix and the usual admission. A first cursor that names no holders is treated alike.

`Baton-First-Try` saves the question. The proxy and the Go client send it until a try ends with neither an acceptance nor a refusal. They also discard what a shared connection has not delivered when they close it.

**Tests.** `TestTriesWithOneTicketRunEachStepOnce`, `TestARetryFindsTheWorkOfAFrozenGateway`, `TestARetryWithATicketTakesTheFirstTrysResults` and `TestOnlyARefusalLeavesARequestItsFirstTry`.

**Cost.** A retry waits for a round trip to every stage. So does each request of an older proxy or client, which marks no first try. The protocol has two more messages.

**What lost, by argument.**

- Marking retries, and not first tries, is cheaper for old clients, but leaves them the bug.
- Launching the retry as a resume with no holders needs no new message. But it loses the cached prefix, passes the checks that only new requests get, and searches one cell.
