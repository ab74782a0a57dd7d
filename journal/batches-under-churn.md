# Keeping batches under churn

On separate machines, five changes a second added up to 58% to the packets of 1,000 stages. The goal is 15%. **It is not met.** One change took away about a third of the excess in the simulator.

## How it was measured

The simulator ran one cell: ten machines of 16 stages, seven gateways and 8,300 streams, at full scale. Kills, drains and moves took turns for 20 s. A cell sees 0.8 of those a second in a fleet of 1,000 stages, and 0.42 in one of 2,000. The figures are frames over the calm's 61,000 a second, from one run each. With no fault, the same 20 s had 4% more than the calm.

A *pair* is a gateway and a stage that runs its work. Each costs heartbeats, and the calm had about 240.

| Version | Frames at 0.8 | Pairs at the end | Frames at 0.42 | Kept |
| --- | --: | --: | --: | --- |
| Before | +44% | 538 | +28% | |
| A restarted stage skips the warm-up | +31% | 369 | | Yes |
| That, and eight streams go home at once | +32% | 406 | +17% | No |
| Those two, and four partners for standbys, not ten | +27% | 399 | | No |
| Those two, and no move from a crowded replica | +29% | 386 | | No |
| Those two, and replicas never trade stages | +29% | 368 | | No |
| Those two, the last two, and going home whatever the load | +25% | 307 | | No |
| The first, and every stream goes home at once, however soon it ends | +28% | 384 | | No |

## The cause that was removed

A stage that has just started gets its share of the work over 15 s, so that it is not handed every new prompt. That also held for one stage that came back into a busy replica. Its own streams stayed on ten peers meanwhile. Its replica looked loaded too, so gateways sent new requests to others, and each such pair lasted as long as its streams.

A replica's other stages already bound its share. So a stage now warms up only if its whole replica is new. The worst second's 99th percentile of first tokens rose from 219 to 311 ms.

## What is left

The guess was that streams come home too slowly because they go one at a time. That held at a quarter of the streams, where going eight at once took the excess from 27% to 20%. At full scale it gained nothing.

No run went below 25%. The moves themselves are the likely cause: 280 a second came with some 14,000 more messages. A stream that fails over gets a new standby, and a few seconds later another copy at home. Leaving out that standby would save part of this, but a second loss would then cost a rebuild. It was not tried.

## A gateway that wakes

After a pause that outlasts its lease, a gateway is a new instance, and routes each stream again. It came to them in its usual round, over 200 ms. It now tries them all at every look. In the simulator, the last of 60 streams goes on after 41 ms in place of 258.

With real processes, 160 stages and 600 streams on a quiet host of 32 cores, the last stream went on so many ms after the gateway woke:

| Pause | Before (992cefde) | After, with other changes between |
| --- | --: | --: |
| 3 s, twice | 370; 347 | 180; 219 |
| 6 s | 459 | 257 |
| 10 s, by when stages have freed the state | 740 | 628 |

The first form also waited until a stream's holders had answered. Its mutant showed that this changed nothing, since a resume binds where its cursor says in any case. So that wait went, and so did the older one for holders in another cell.
