# Hiding a gateway's loss from stock clients

A stock SDK lost its stream when a gateway died, and hung when one froze. Only the Go client resumed, and a freeze cost it 3 s. `baton proxy` and the Go client now share one package, `internal/runtime/resume`.

All timings here come from a 32-core virtual machine that was busy with other work, at load averages of 15 to 60. They are noisy, and on the high side.

## Whose fault is a silence?

A timeout for each stream cannot be short, since a stream may rightly say nothing for a second. So each gateway has one pulse. Blaming a gateway whenever its pulse stops would go wrong in three ways, and each became a rule:

| Case | Rule |
| --- | --- |
| The whole cluster pauses. Hanging up would cancel every generation, with nowhere to resume | Nobody is blamed until some gateway has been answering for 350 ms |
| The proxy itself was frozen | Silence is counted in ticks of the watcher, not in elapsed time |
| The URL is a load balancer, so the pulse and a stream may come from different gateways | A silent pulse condemns only streams that are silent too. A live pulse excuses none for over 2.5 s |

Two options were dropped on paper. Counting any stream's bytes as a beat lets a slow reader, draining its socket's buffer, make a frozen gateway look alive. Naming the gateway in each reply would make the third rule exact, but it would only save a needless resume, which is harmless.

The first version timed the redial of a silent pulse by the wall clock. A proxy that woke from a freeze moved no stream, but logged all three gateways as lost. That timeout now counts ticks too.

| Measured | Result |
| --- | --- |
| A 3 s pause of the cluster, with 300 streams at 50 ms a token | Worst gap 3.08 s; no resume |
| The same with the proxy paused too | 3.07 s; no resume |
| A gateway freezes with 400 streams | Resumes accepted from 412 to 496 ms after the signal |
| A gateway freezes behind HAProxy, with no pulse | Worst gap 2.77 s |

The cost: a client whose only gateway freezes now waits out its patience of 30 s, where a new request used to fail after 5 s.

## The same bytes

An unstreamed request has no cursor, so the proxy asks for a stream and builds the reply from the chunks' own spelling. Sending the request again from its start would be simpler, but would change the id and, with no seed, the text.

The role chunk, the finish chunk and the usage come again after a resume. One rule covers all three: a chunk with no token is held until a token or the ending follows. The gateway gained the `Baton-Cursor` header, so that a loss before the first token keeps the id that the reply's headers have already named.

## Cost

A crowd of resumes is bound by CPU. With 1,200 streams and one of three gateways killed, three runs each:

| Threads | First to last of 400 resumes, ms | CPU for 74,400 events, s |
| --: | --- | --- |
| 2 | 98, 76, 125 | 4.3, 4.5, 4.4 |
| 4 | 57, 54, 86 | 4.8, 5.3, 4.9 |
| 8 | 99, 52, 78 | 5.9, 6.2, 6.2 |

The proxy takes four. With 900 steady streams and two threads a token cost 45 µs. A profile put two thirds of that in system calls, a read and a write about equally, so the plain `net/http` path stayed. Spare connections to each gateway were not tried.

Resumes first went to the least loaded gateway, like new requests. After a restart one gateway is nearly empty, and in `stock-clients` it took 295 of a drain's 338 resumes, over 198 ms. Now a resume joins the gateway with the fewest unanswered requests. In two runs the crowd split evenly and took 105 and 135 ms, and the drain's worst extra wait went from 185 and 220 ms to 127 and 160. That still misses the goal of 100 ms.

Time added to the first line of a one-token answer, as the difference of medians of 1,000 alternating requests, with four threads:

| Prompt | The proxy, over several runs | HAProxy, one run |
| --- | --- | --- |
| 20 bytes | 0.4 to 0.9 ms | 0.3 to 0.4 ms |
| 4,000 bytes | 0.9 to 1.1 ms | 0.4 to 0.5 ms |

That profile is flat: waking threads is 15%, other system calls 15% and JSON 9%.
