# Hiding a gateway's loss from stock clients

A stock SDK lost its stream when a gateway died, and hung when one froze. Only the Go client resumed, and a freeze cost it 3 s. `baton proxy` and the Go client now share one package, `internal/http/resume`.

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

## Keeping a conversation on one gateway

Requests first went to the least loaded gateway, so a chat's turns landed anywhere. Each turn follows its stored state, so every gateway came to talk to every stage, and few tokens shared a packet. In the simulator at 480 stages, such chats cost 8.8 packets a token, and 3.5 when they kept their gateway.

A conversation now has a home, by rendezvous hashing among the gateways of the best rank. A gateway that is lost, full or draining drops out of that rank, and only its own conversations move. Resumes ignore homes, and join the shortest line as before.

A home is passed over when its load is above the mean by more than chance explains: k times the root of the mean. A fixed ratio would be too tight for ten requests and too loose for a thousand. These are from 200,000 requests that end at random, in `TestConversationsStayAndLoadIsEven`. Each column pair is the turns sent elsewhere, and the highest load that any gateway reached:

| k | 3 gateways of 10 | Highest | 3 of 400 | Highest | 16 of 100 | Highest |
| --- | --: | --: | --: | --: | --: | --: |
| 0 | 66.5% | 10 | 65.9% | 400 | 91.9% | 100 |
| 1 | 5.3% | 13 | 0.9% | 420 | 3.0% | 110 |
| **1.5** | 1.3% | 15 | 0.2% | 430 | 1.0% | 116 |
| 2 | 0.2% | 17 | 0.0% | 440 | 0.4% | 121 |
| No bound | 0% | 22 | 0% | 453 | 0% | 141 |

A displaced turn goes to the least loaded gateway. The textbook sends it to its second choice, but a flood of equal prompts would then fill gateways in order and leave the last ones idle.

What names a conversation:

| Option | Verdict |
| --- | --- |
| The API key, or the system prompt | An application has one of each |
| Everything up to the first user message | A system prompt that tells the time changes it at every turn |
| The key, `user` and its kin, and the first user message's text | Taken for chats. It needs no state, so all proxies agree |
| A plain prompt's first N bytes | Within the template, all prompts are one conversation, and a version's share becomes all or nothing. Beyond the first turn, it changes |
| The longest earlier prompt that this one begins with | Taken for plain prompts. A table of 2 MiB found 96% of 10,000 interleaved conversations again. Each proxy has its own |

For 4,000 bytes, naming the conversation takes 17 µs for a chat and 20 µs for a prompt.

## Models and versions

The pulse names a gateway's model and version, since `/v1/models` needs an API key and the proxy has none. A dead gateway keeps its last model, so that its clients get 503 and not 404. One that names none, such as an older release, is tried for any model, and a 404 sends the search on.

A version's share is a range of the conversations' hashes. Drawing lots for each request would give a chat two voices and waste its stored state. A full version refuses rather than spill over, or overload would hand a trial version all the excess.

Three rules had assumed one cluster:

| Rule | With two models |
| --- | --- |
| A silence is blamed only while some gateway answers | One of the same model, or a pause of one cluster would cancel its generations |
| A drain may cut a stream if there is another gateway | Another of the same model |
| Strangers are served if a gateway asks for keys | Every model must ask. A stranger's request is also marked as cross-site, which a gateway with no keys refuses |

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
