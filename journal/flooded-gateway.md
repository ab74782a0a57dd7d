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

**Left open.** One core answered only about 3,000 requests a second beside its streams. The rest waited in line, and the load generator, itself out of CPU, counted over 11,000 as failed. Its own accepted streams waited up to 4.1 s. The gateway accepts about 3,000 streams in the first seconds, before any signal rises, and they then complete slowly.

## Connections that have yet to ask

With 20 ms of grace, a gateway at its limit hung up on most clients that asked 200 ms after they connected. A longer grace alone would let silent connections hold probes up for the grace times the length of the kernel's queue, over the free places. So the grace is 500 ms from the handshake, which Linux tells, and waiting in that queue uses it up. A client that is later still finds a 429 in its socket. All 3,000 such clients now get an answer.

`TCP_DEFER_ACCEPT` was not used: it does nothing against half a header, and it stretches the 5 s that a header may take.
