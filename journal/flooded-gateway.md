# A flooded gateway

**Problem.** A gateway with one core ran 100 streams, and then got 3,500 requests a second, each retried twice. It parsed every request before it refused it, and the writers' signal read zero because the wait before a lap counted as idle time. The streams stalled, and the lease could end.

One run of each on 2027-01-07, on a shared machine. The figures are the 100 streams' extra waits.

| Version | p99, ms | Worst, ms | Leases lost |
| --- | --: | --: | --: |
| 3aab045 | 974 | 1,878 | 0 |
| Refuse unparsed while input waits over 100 ms for the CPU | 1,004 | 3,490 | 1 |
| And new requests take turns with other input | 351 | 1,136 | 0 |
| That, refusing from 20 ms | 153 | 379 | 0 |
| That, refusing from 50 ms (chosen) | 265 | 683 | 0 |

**Refusing unparsed gained nothing by itself.** Parsing fell to a tenth of the profile, but a refusal still costs a read, a write and net/http, and thousands were ready at once. Go serves what is ready in order, so a frame from a stage stood behind them all. Turns park those goroutines at their first bytes. The goroutine that gives turns waits on a pipe between them, so the poller is emptied first. `runtime.Gosched` was not tried, since Go polls the network only every 10 ms while anything is runnable. Turns were not measured without the unparsed refusals.

**Why not 20 ms.** One turn of accepted requests can take about that long, so a harmless burst might be refused. That was not measured.

One core then answered only about 3,000 requests a second beside its streams, which was [mended later](bugs/flooded-gateway.md).

## Connections that have yet to ask

With 20 ms of grace, a gateway at its limit hung up on most clients that asked 200 ms after they connected. A longer grace alone would let silent connections hold probes up for the grace times the length of the kernel's queue, over the free places. So the grace is 500 ms from the handshake, which Linux tells, and waiting in that queue uses it up. A client that is later still finds a 429 in its socket. All 3,000 such clients now get an answer.

`TCP_DEFER_ACCEPT` was not used: it does nothing against half a header, and it stretches the 5 s that a header may take.

## A full network

**Problem.** `gateway-cable` gives a gateway 5,000 packets a second, enough for about 400 streams, and sends 2,650 clients. It refused two requests, and streams waited 16.6 s. The writers' line stayed short, because a socket takes a token at once however full the network is. Round trips to the stages did not help either: a cable's queue has an end, beyond which packets are lost and not delayed. TCP then waits twice as long after each loss, so a few streams pay for all.

**Chosen.** The writers ask the kernel what became of about a thousand writes a second, and slow down while too many were lost or held. The queue moves into their line, where streams wait equally and a stream's tokens share a packet. Admission is unchanged: it sees a wait for delivery, as it does when the CPU is short.

All figures are from 2027-01-07, on four cores of a busy machine. These runs lasted 36 s, with that cable and crowd. A stream is lost if it is silent for 2.5 s.

| Version, each on top of the last | Runs | Worst extra wait, s | Streams lost |
| --- | --: | --: | --: |
| 7689c89 | 1 | 15.6 | 2,079 |
| Slow the writers, and let admission see only their line | 1 | 6.3 | 25 |
| Report a wait while the network is full; count packets dropped in the machine's own queue | 1 | 4.0 | 5 |
| The keep-alive timer no longer sends tokens that wait in line | 3 | 1.9 to 2.8 | 0 to 2 |
| Cut the rate by the whole share lost, and grow slowly at first | 3 | 1.5 to 2.0 | 0 |
| Start only at a fifth of the writes | 1 | 1.2 | 0 |

On `gateway-cable` itself, four runs of the last version or near it kept every promise, with worst waits of 1.4 to 2.1 s and 85 to 104% of the earlier throughput. In `gateway-cable-proxy`, the proxy moved work to the free gateway: 64,000 to 69,000 steps a second against 53,000, and worst waits of 0.9 to 1.0 s against 1.5. One of those four runs had 17 refusals, whose cause was not found.

**Why not the time until a write is acknowledged.** It includes a client's distance and its delayed acknowledgements. Signs of congestion do not: with a round trip of 100 ms no write counted as held, and with 60 ms and 1% loss, 2% did.

**Random loss looks the same.** Starting at a tenth, 5% loss each way made the gateway refuse 66 requests. Starting at a fifth it refuses none. At 10% loss it sheds load that it could have carried.

**Holding admission's window for 2 s after each wait** was tried and dropped. It cut throughput by 11 to 19%, since each refused client costs packets too, and the worst waits were about the same.

Fewer packets do little for a cable that is short of bytes. With 16 Mbit/s and 2,650 clients, the worst wait fell from 10.7 to 3.5 s and lost streams from 3,134 to 10. With 1,400 clients none is lost. That was [mended later](bugs/flooded-gateway.md) too.

## A gateway that is cut from the stages

Two gateway machines ran 300 streams, and one was cut from the stages for 5 s, four times. The 523 streams that were hit went on at the other after an extra 523 ms at the median, and 593 ms at worst.
