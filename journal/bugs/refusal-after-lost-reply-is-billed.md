# The proxy could refuse a request that was billed

**Found by** a model tester, about a dozen times while a fuzzer cut many connections.

**How it shows.** A gateway runs and bills a request, and its reply is lost. The next gateway refuses the request, and the proxy passes that on. The client's retry is billed again.

**Cause.** Until a gateway's 200 arrives, the proxy treats the request as new: one pass over the gateways, with no `--patience`. The ticket that would join the bills is the proxy's own, and ends with the refusal.

**First fix.** The proxy [kept the ticket](faults-of-ea9b975e.md) for the caller's retry. A retry at another proxy still paid again.

**Fix.** A request with such a try counts as accepted. It waits for `--patience` as a resume does, and then ends as `gateway_lost`, like any accepted request that
no gateway takes on. So a 429 or a gateway's 503 now means that nothing ran. The Go client does the same. A caller that brought its own ticket is still refused at once.

**Wrong guess.** The first version waited after any try that had been sent. With no gateway at all, a 503 then took 30 s, as it would behind a balancer that answers 502.
It now waits only if one of the gateways that it tried has a pulse.

**Cost.** In an overload, a request whose gateway is lost just as it arrives waits for room, where it was refused.

**Tests.** `TestALostReplyAndARefusalCauseNoSecondBillAtAnotherProxy` was the known issue's. `TestARequestThatMayBeBilledIsNotRefusedHoweverLongGatewaysAreFull` has an overload that lasts.

## A dead gateway's silence proves nothing

That rule has a cost: a request that only waited in a lost gateway's queue gets 502 after 30 s, and not 429. Commit eca213c6 let the proxy refuse a request whose gateway had died without answering, on the guess that a gateway answers as soon as it accepts. It gave those requests 429 in 1.2 s. But an answer can be lost on its way. A model tester had a gateway bill a request and die before its reply arrived, and the retry at another proxy was billed again in 30 runs of 30. The rule was taken out, and `proxy/billing_death_test.go` keeps the case. A safe rule needs the gateway's word that a request is only queued, and the proxy's consent before it is accepted.

## A request that only waits is held

That is now the rule, on a proxy's shared connections. When a request joins the queue, the gateway marks its stream as held. When it has been admitted, the gateway asks for a release, and bills and answers only after the proxy's confirmation. The proxy's socket reader gives that by itself, if the stream is still open. So a proxy that has closed a held stream knows that it was never billed. If the mark is lost, the proxy stays in doubt, which is safe. A request that does not wait pays nothing, and one that does pays a round trip.

| Option | Why not, by argument |
| --- | --- |
| The gateway's word alone, in a 1xx answer or its pulse | It may accept a moment later, and that answer can be lost |
| The proxy waits, and asks again and again | Each try is read and tokenized again, and the order among keys is lost |
| Confirm before each try at admission | The first in line tries every 20 ms, so it would often be in doubt, and a slow proxy would hold the line up |
| A record that cancels the bill | Whoever adds up usage files would have to learn it |

In `queued-request-fails-with-its-gateway`, all ten requests got 429: 2.0 s after a freeze, and 1.0 s after a kill. `TestAQueuedRequestIsNotBilledUnlessItsProxyHearsOfItsTurn` cuts the confirmation off.

**Cost.** A request whose proxy does not confirm has been computed for half a second with no bill. Behind a load balancer, or over 5 ms away, a proxy has no shared connection, and its doubt remains.
