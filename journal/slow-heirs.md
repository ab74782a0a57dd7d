# Work on a slow machine

## The problem

At full size, a third of the stage machines were cut off, and twelve streams waited 5 to 13 s. All were in one cell, which had moved work onto a machine that had lost 55 to 65% of its CPU to its host, and kept it there.

The simulator had no such fault. It now stops a whole machine again and again, for log-normal times. The scene has 12 machines with 48 stages and 6 gateways. A zone is cut off, and one survivor loses 60% of its time. That gave waits of up to 3.8 s, not 13, so the real tail may have had a further cause.

## The machine was kept

A stage measures stops by how late its timers are, less the time that it ran or queued in the whole sample. So the busier it is, the less it sees. It also has to see a third in three samples running. With 60% withheld, 3 reports of 420 said "stopped", though they went on saying "stalled", with waits of about 35%.

A gateway now keeps a half-second mean of those waits for each machine. It leaves one whose mean is over a quarter, and ten times that of most others.

| | Before | After |
| --- | --: | --: |
| Runs of six in which a small fleet had left it after 2 s | 3 | 6 |
| The scene: until most of its streams had left | 5 s | 2 s |
| The scene: p99 extra wait from 3 s after the loss, ms | 94 | 21 |

Those runs had a factor of three. With it, throttling every machine alike moved 687 stages, since what a stage sees depends on where its timers fall. With ten, eight such runs moved none, and the slow machine was left in eight of eight.

Reading steal time from `/proc/stat` would be more direct, and would cover a host that stops one core at a time, which the simulator does not. It was not built.

## Its streams left in a herd

A stream left a slow stage at once if its standby lacked under a second of compute. Each was judged alone. Just after a loss, standbys are nearly empty, so one peer got up to 2 s of catching up, while staying would have cost each token 50 ms.

A stream now leaves that way only if it would wait under 150 ms, or less than it does by staying, counting what the peer has queued. The rest go by copy, or once the queue has shrunk.

| Machines busy before the loss | Worst extra wait before, ms | After |
| --- | --: | --: |
| 21% | 1,278 | 483 |
| 64% | 2,097 | 1,442 |
| 95% | 3,801 | 934 |

Those are single runs. In the middle one, a peer still had 1.8 s of rebuilds, whose source was not traced.

## What gained nothing that could be measured

- **Counting a peer's queue for streams with no standby at all** changed none of those runs. It was kept, as the same rule.
- **Passing over a slow stage that must keep its work,** for standbys and rebalancing, changed nothing while such stages went unnoticed. It was not measured by itself afterwards.
- **Leaving a machine for the sum of its pauses** never fired, since stops of 8 ms make no heartbeat late. It was taken out.
- **A neighbour that takes 60% of every core** is still not left, since the machine's stages get over a third. The worst wait in the scene was then 250 to 460 ms.

## Wrong guesses

- The machine seemed to be left and used again every two seconds. The count had skipped processes that were stopped at that moment.
- Comparing with machines that the gateway does not use made it move hundreds of stages when all hosts were slow. It hears those too seldom for a mean, so they looked free.

## Not done

Scattered streams come home as before: one copy at a time between two stages. No storm of those moves was seen, once light packet loss had stopped moving work, and none was looked for at full size.
