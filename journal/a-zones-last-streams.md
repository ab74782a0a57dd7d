# A zone's last streams

## The problem

At [full size](where-the-time-goes-3.md) a zone's loss cost the last stream 2,173 ms, and the 1,000th from last 1,466. The goals are 1,000 and 600. One gateway had 971 of the worst 1,000 waits, and all its streams got a token at about 1,570 ms, whenever they had moved. [The guess](a-zones-crowd.md) was that it held their input back.

[M] is measured, and [I] inferred.

## The guess was wrong

That gateway's other streams had tokens at 975 to 1,125 ms, which a hold would have prevented [M]. And on the eight other gateways with over 4,000 moves, no moved stream had a token until 100 ms before the *last* move, or later [M]. So it is what any gateway does with many moves, and the starved one did it five times as slowly.

It was made to happen on real processes: `zone-crowd` with a cheap model, gateways that keep 40% of two cores, and one whose streams were nearly all in the lost zone. Its 1,052 moved streams had tokens after 994 / 1,445 / 1,526 ms (the first, half, all). A line for every 50 ms of its lock showed why.

- **It never withheld input** [M].
- Its links' round trips queued for 140 to 200 ms [M]. A move takes several, and all streams take theirs side by side. A permit that answers so old a report has little time left when it arrives [I]. Hardly a token was made until the last move [M].
- From 140 to 1,090 ms, frames from stages took about 38% of the lock, and the round over all streams 20%. Changed streams took 17%, new requests 10%, and looks at the stages 7%.
- At 790 ms it began to judge 40 lost stages anew, which took until 1,140 [M].

Nothing had recorded a hold, so it could not be ruled out from a run's results. The log now says `holding streams back`, and a trace names the hold and its reason. A move keeps the verdict that it waited for, and not a later one.

## What changed

### Zones alternate on the ring

A gateway keeps to about six neighbouring replicas, which keeps heartbeats few. The ring was in the order of replicas' numbers, and a machine's stages take neighbouring numbers. So at full size, the zone's loss made 17 of the 56 surviving gateways move under 100 stages, and nine over 4,000 [M].

Each zone's replicas are now spaced evenly round the ring. A gateway uses as many replicas as before, so it costs no heartbeats. A machine's loss now hits more gateways, and fewer streams of each.

| | Before | After |
| --- | --- | --- |
| A gateway's most streams in one zone, of 1,200, in a test of placement with four numbers in a row | 803 | Under 600 |
| Its streams in the lost zone, of 300, among the survivors of four simulated cells | 0 to 304 | 54 to 147 |
| The worst wait there, ms, when the fullest survivor's host withholds 60% of its CPU | 1,234; 875; 1,507; 1,896 | 655; 933; 1,314; 1,619 |

Most of those worst streams had 1,600 to 4,900 positions, and probably no standby yet. That simulation makes rebuilds four times as dear, so they say little of the gateway.

### A late gateway waits for the witnesses that it has asked

Witnesses [confirm a verdict](verdicts-for-resumes.md) for each later resume. They had three permits of the configured length for that, and then the stages were judged anew, by the same witnesses. They now get three times as long as a poll of theirs may take, which follows their link's delay.

| The last resume's wait, ms, on five seeds, when a gateway's packets are suddenly late by | Before | After |
| --- | --- | --- |
| 100 ms each way | 893 to 945 | The same |
| 150 ms | 1,753 to 1,843 | 1,231 to 1,372 |
| 200 ms | 2,971 to 3,100 | 1,505 to 1,605 |

### A zone that goes machine by machine

Two cells on separate machines then lost a zone twice, with those two changes, on hosts that withheld up to 81% of a gateway's CPU. It cost the last stream **2,635 and 2,615 ms**, and the 1,000th from last 1,561 and 705.

Both times one machine lost power after the others, by 160 and 510 ms [M]. It was the one whose host withheld most. A zone was silent only if two machines had become late since any was last heard, so this one counted as silent by itself. It got 0.8 and 1.7 s for its record of pauses, and every resume of its cell waited for that [M].

A zone is now also silent once all its machines are late, in whatever order. In the simulator such a machine is given up within 400 ms of its loss on every seed, which it was not before. The price is a zone whose machines all pause at once: see the table below.

### All together

Two cells then lost a zone twice more, at e24847e4, with other changes too. The last stream waited **1,626** and 616 ms, and the 1,000th from last **849** and 472. No verdict waited for a pause, and no gateway held its streams back [M]. The first loss's machines all went within 30 ms, so that run does not show what the last change gains.

In the first, 930 of the worst 1,000 were resumes, and 559 of those were at one gateway. Its host withheld 37 to 54% of its CPU, and it had 3,120 moves and 705 resumes [M]. So the spread is better, but not even. Survivors with streams moved 199 to 3,120 stages in the first loss and 646 to 2,493 in the second, where a third of their streams would be 1,600. A gateway still stays with the replicas that it has drifted to, as when it leaves a slow machine [I].

## What lost

| False verdicts on four seeds, with one stage a machine and with eight | Before | All late is silent (chosen) | And the longest pause, not the sum |
| --- | --- | --- | --- |
| All lose 5% of their packets, or pause for 150 ms in turn | 0; 0 | 0; 0 | Not run |
| One host withholds 25% of its CPU | 0; 8 | 0; 8 | 1; 8 |
| All withhold 25% | 10; 89 | 12; 89 | 12; 133 |
| All withhold 70% | 14; 76 | 15; 101 | 23; 150 |

**A record of the longest recent pause** (473af6af). A lone machine on a rough host was given up after at most 325 to 1,110 ms, in four kinds of roughness, against 475 to 1,840. But half as many healthy stages again lost their work, and a step that runs twice outranks a wait. So such a machine's loss still misses the goal of 500 ms.

**Permits of half the length on crowded cores** (55bd00e6). These ran in turn on a quiet 32-core guest. The workload was `machines-lost` cut to 26 s, with a ramp of 10 s, so its cores were 90 to 100% busy and the power loss came just after the ramp.

| Seeds 8201 to 8203 | As it is (fa4b01a2) | Halved |
| --- | --- | --- |
| A power loss, ms (goal 300) | 1,946; 974; 990 | 929; 578; 969 |
| A freeze (goal 300) | 1,129; 830; 599 | 523; 677; 459 |
| The longest silence before a verdict on the freeze | 658; 564; 540 | 443; 479; 449 |
| Bystanders' p99 | 87 to 262 | 104 to 147 |
| CPU for a step, µs | Not printed; 56.7; 56.7 | 59.1; 57.2; 59.0 |

The first run, whose cores were all full, also broke a promise: a request sent during the ramp had its first token after 8 s. Halving wins every pair, and still misses the goal. It was left out because the same constant would double the heartbeats of every fleet, and was not tried with 30 or 50 stages to a core, where heartbeats are what fills a machine. It is the next thing to try.

**Not built.**

- Pausing the round over all streams during a recovery. It would save a starved gateway a tenth to a fifth of its lock. But a stream whose heir has declined depends on the round for its next try, and those are the last streams.
- Cells of six or nine gateways. A survivor would get at most half as many streams again, and not three quarters. At full size the survivors got 266 to 1,556 resumes [M], which is far more uneven than that explains.

## The other gateway

The very last streams were resumes at a gateway whose host withheld 47% of its CPU. Proxies had just taken all but 35 of its streams away for its lag, and then sent it 450 resumes [M]. Its verdicts came after 570 to 620 ms, since it suspected the stages only after 170 to 300 [M]. Two thirds of its resumes had a token by 1,100 ms, and the rest came a few at a time until 2,200. Why those took so long was not found. A gateway that lacks CPU gives longer permits, and no verdict may come before they end. So the cure is for proxies to send it fewer.

## What stands in the way

None of these changes has run at full size as this is written. Two cells met both goals in one loss, and missed both in the other.

- **A starved gateway.** With half of its CPU, one takes about 1.6 s for 3,000 moves and 700 resumes, and proxies still send it those.
- **The 1,000th from last.** At full size, the median gateway had accepted half of its resumes after about 280 ms. Nine tenths had a token after 620 [M], so most gateways miss 600 ms with no starved machine. A resume waits for a witness that was asked after it came, which takes about 90 ms, and for every stage of its cell to answer.
- **The last.** Every surviving gateway's last resume took 737 ms or more [M]. Many had begun after 700 ms, so proxies had probably moved them a second time [I]. Others had thousands of positions and no standby.
- **Heirs on rough hosts.** In the second loss of the two cells, a healthy gateway had made its moves by 350 ms, and their tokens came until 880 [M]. Four processes of one surviving machine took over 290 streams each, and those of another 50 [M], most likely since slow machines get no standbys [I].
- **10,000 resumes a second.** Nothing here makes a resume cheaper. Its profile [is flat](a-zones-crowd.md).

## The other one-host goals

| Workload | Figure, ms | Goal | |
| --- | --- | --- | --- |
| `zone-with-proxies`, cut to 19 s, on the quiet guest, at fa4b01a2 | 484; 433; 442 | 600 | The seeds are those above |
| `lossy-cell` in the simulator, three seeds, at 0.1% and 0.5% loss | 267 to 394; 311 to 386 | 500 | |
| `no-directory` in the simulator, shortened, three seeds: the cut; the lost quorum; the return | **153**, 67, 64; 52, **204**, 64; **145**, **203**, 53 | 100; 100; 120 | Before any fault it was 65, 204 and 39 |
| The same with no lost packets | 21 to 28; 20 to 24; 18 to 32 | | |

So `no-directory` misses by its lost packets, which cost as much with no fault. The directory's loss itself costs about 10 ms. `zone-loss` was not run again.

**A frozen worker** was not run again either, and stays at 225 to 251 ms against 180. [Its floor](silence-is-one-fact.md) is 200 ms while a pause of 120 is promised to cost no work.

**A kill in `peak` has not got dearer.** Three single kills [had suggested it](in-turn-with-ea9b975e.md). Half of `peak`, with four kills a run, ran in turn with the release on the quiet guest.

| Seeds 8101 to 8103 | ea9b975e | cc7ee85c |
| --- | --- | --- |
| The worst wait of four kills, ms | 278; 304; 298 | 290; 291; 277 |
| The same of each of six kills in the simulator | 217 to 262 | 231 to 263 |
| CPU for a step, µs | 381; 329; 319 | 371; 344; 366 |

The first pair's host withheld CPU, and the other two were profiled. **The CPU has got dearer,** by about 20 µs a step outside the model. Stages have half of that, in reports and their system calls: the simulator counts twice as many heartbeats in such a fleet, which is what finds a freeze sooner. Gateways have most of the rest, in the scheduling of four threads, the permits' writes and the round. A report now passes over bindings with no notes sooner, which by the profile saves under 1%. The rest stays.
