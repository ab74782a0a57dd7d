# 2,000 stages and 100,000 streams

## The question

This was written before the run.

On one 32-core host, 1,000 stages in cells keep every promise with 6,000 streams, but the loss of ten replicas costs 1.6 s. There, 30 stages share each core, so that run cannot say whether the wait is baton's or the host's. Nor can one host carry the target's load: its model alone takes about 400 cores.

So: with 2,000 stages, 84 gateways and 100,000 streams on separate machines, is any request failed or refused, and what is the worst wait under churn, the loss of a machine, the loss of a zone, and 40 s with no directory? The simulator answers 346 to 648 ms for the zone, for one cell. It has no kernel, no etcd and no HTTP, and it does not run twelve loaded cells at once.

A smaller fleet would not answer it. What is in doubt is what grows with the whole: the directory's renewals, every gateway's watch, juries, and the questions between cells. So the run takes 190 machines of eight cores, once. A first plan had 252 smaller ones, which were not to be had.

On one host, the zone, cell and directory workloads had each kept every promise, but the first two had missed some goals for waits.

## The run

This is one run of efb7c4e8 with seed 7, on guests whose network is a tunnel that uses their cores. 125 machines had 16 stages each, with each replica spread over four. 42 had two gateways, 20 made the load, and three had the directory. The fake model had a step delay of 20 ms, and the fleet ran 4.4 million steps a second. The tokens of one request in 50 were checked. No request failed, and no token was wrong.

| Event | Goal, ms | Worst extra wait, ms | p99 of the worst second | Refused | Segments a second from a stage machine |
| --- | --: | --: | --: | --: | --: |
| None | | 806 | 153 | 0 | 55,000 |
| Five changes a second | 200 | **372** | 165 | 0 | 62,000 |
| A machine loses power | 400 | **621** | 89 | 0 | 58,000 |
| One loses most of its CPU | 400 | **739** | 106 | 0 | 57,000 |
| 41 of 125 are cut off | 1,000 | **1,342** | 485 | 0 | 89,000 |
| The directory loses its quorum | Nothing | **1,844** | 270 | **547** | 98,000 |
| A machine freezes meanwhile | 400 | **1,786** | 815 | **1,257** | 77,000 |
| The directory returns | Nothing | **917** | 165 | **828** | 69,000 |

Gateways' own traces cover every stream. Their longest gap between tokens was 284 ms in the calm, so most of those 806 ms arose after the gateway, where machines resent up to 368 segments a second. After the freeze, their longest was 2,535 ms.

`status` took 0.3 to 0.4 s, the page 0.1 to 0.3, and `trace` 0.2 to 1.5. With no quorum the first two took 5.4 and 2.5 s, and `trace` failed. The twelve cells had 7,254 to 10,374 streams.

## What it found

**The directory's loss set off 121,814 needless moves.** Half a second after it, 83 of 84 gateways began to call single stages slow, all over their cells. A stage whose lease is running out hands its work over, and it said so at 0.94 s after its last renewal. Renewals took about 0.1 s here, and a holder asks its jury later when they are slow: at 0.89 s. That left the jury 45 ms. On one host, and in the simulator, renewals had been too quick to show it.

A stage now says so at 1.4 s. In a script with slow renewals, 14 stages of streams moved before that change, and none after.

**The refusals probably followed from that.** The moves scattered streams, a stage machine's segments rose by half, and the first refusal came a second later. All were 429s from gateways that were behind, most for their network. Two gateways shared each tunnel, where the first plan had one. That link is inferred, and not shown.

**Scattered streams come home too slowly.** 25 s after the zone's return, segments were still a third above the calm's. Under churn they rose by only 13%.

The zone's 1,342 ms were not traced. Its worst stream had moved all four stages within 0.3 s, so the time went after that.

## The second question

This too was written before its run.

Does the later warning end the needless moves, and do the refusals end with them? One host cannot say: its renewals are so quick that the old code moves nothing there either. The simulator shows the first half (no move in 120 outages with slow renewals, against 650), but it has no tunnels to fill. Both the slow renewals and the full tunnels came from the fleet's size, so the run takes the same 190 machines, once, with a new seed.

## The second run

This is 4f6cc067 with seed 23, on newly lent machines of the same sizes. **It was far worse, from before the first fault, and broke the 5 s promise.** No request failed.

| Event | Worst extra wait, ms | Refused | Segments a second from a stage machine |
| --- | --: | --: | --: |
| None | 12,633 | 1,318 | 53,000 |
| Five changes a second | 11,613 | 4,402 | 59,000 |
| A machine loses power | 5,740 | 2,352 | 56,000 |
| One loses most of its CPU | 6,815 | 804 | 54,000 |
| 41 of 125 are cut off | 5,480 | 687 | 79,000 |
| The directory loses its quorum | 6,551 | 2,085 | 70,000 |
| A machine freezes meanwhile | 2,423 | 1,231 | 66,000 |
| The directory returns | 13,801 | 3,666 | 60,000 |

The gateways' hosts withheld 3 to 35% of their machines' CPU, with a median of 14%. On two machines of the first run, that was 1 to 2%. This is the likely cause, but it was not shown.

The run answers half of its question: the moves at the directory's loss fell from 121,814 to about 5,500. It cannot speak for the refusals.

## A second look at the 1.4 s

"The jury was asked and did not answer" would be a fact in place of that threshold. It was not built: a holder asks a bare majority, so one dead juror leaves a round unanswered while the lease is in no danger. The threshold was tried in 120 simulated outages, with renewals 0 to 600 ms slow, and up to two jurors frozen at the same moment. No stream moved, where the earlier threshold made 650 moves.

With real processes, 64 stages and 100 streams, the history had no move at a cut from the directory, at the loss of its quorum, or at its return. That host could not delay renewals, and the earlier threshold moved nothing there either.

## The third question

This too was written before its run.

Are requests still refused when each gateway has a machine and a tunnel to itself, as the first plan had it? Both runs so far put two behind each tunnel, and in both the refusals came from gateways that were behind. If they go on, the fault is baton's.

One host has no tunnels. Fewer machines would give each gateway the same traffic, but not the slow renewals and the juries of 2,000 stages, and the first run refused only while those were at work. So this takes the first plan's 252 machines, which have no more cores than the 190, once. If they are not to be had, there is no third run.

## The third run

This is 84e2a07b with seed 41. Each of 84 gateways had a machine of four cores. Of 626,000 requests none failed, and no checked token was wrong. 3,255 more were refused, and one of the 40 load generators reported a wait of over 5 s.

| Event | Goal, ms | Worst extra wait, ms | Longest gap at any gateway | At the median gateway | Refused |
| --- | --: | --: | --: | --: | --: |
| None | | 512 | 471 | 151 | 0 |
| Five changes a second | 200 | **1,812** | 1,276 | 203 | **914** |
| A machine loses power | 400 | **1,837** | 813 | 129 | **514** |
| One loses most of its CPU | 400 | **6,136** | 1,149 | 150 | **734** |
| 41 of 125 are cut off | 1,000 | **1,768** | 1,457; later 1,846 | 570 | **1,032** |
| The directory loses its quorum | Nothing | 316 | 392 | 184 | 0 |
| A machine freezes meanwhile | 400 | **1,344** | 544; later 710 | 175 | **61** |
| The directory returns | Nothing | 353 | 381 | 162 | 0 |

The clients' column lasts until the next event. The gateways' gaps include a token's own 80 ms, and for a fault they are those of its first 2 to 11 s.

**The directory's loss now costs nothing that the calm does not.** It had no refusal and 212 moves off slow stages, in place of 121,814.

**The refusals follow two starved gateways, and not the faults.** They came at a steady 35 a second from about 75 s to 161 s, whatever happened to the stages. From 70 s, the host of one gateway withheld 52 to 63% of its CPU, and it eased to 11% only at 160 s. That gateway served about 3,050 requests fewer than its neighbours in the load's ranking, and 3,194 were refused in that time. The other 61 came as a second gateway lost 72% of its CPU. The clients did not record who refused them, so the link is by time and count.

The long waits between 75 and 135 s probably have the same cause. Clients saw about a second in every second of it, and that gateway's machine resent 30 times the median's segments. No gateway saw a gap near the 6 s, so those arose between a gateway and its client. A gateway that is starved refuses new work but keeps its streams, and these clients had no proxy to take a refusal elsewhere.

**The zone's miss is mostly late verdicts on a few machines.** The median gateway had moved its worst streams within 0.31 s. Six lost machines were given up only after 0.6 to 0.9 s, by each gateway whose traces show them. So the cause lies in what a gateway allows for one machine: its measured delays, or the crowding that it reports. Three of the six had half their CPU withheld. The traces do not say which allowance it was. On a busy host's loopback, 24 stages never reported crowding. The two longest gaps, of 1,457 and 1,846 ms, had no late verdict and stay unexplained.

So a tunnel for each gateway did not end the refusals, and the question's two answers were too few: these machines are not steady enough to show waits of 200 ms. There was no fourth run. It would need machines whose CPU is not shared.
