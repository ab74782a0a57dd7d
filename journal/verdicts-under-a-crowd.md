# Verdicts under a crowd

## The problem

In [the second full-size run](where-the-time-goes-2.md), gateways made their first move 295 / 635 / 2,752 ms after a zone's loss (half, 90%, all), against 225 / 332 / 332 for one machine. The guess was that the crowd of resumes came first, and made gateways too busy to judge.

The logs bore that out in part. Resumes began to arrive after 90 to 125 ms, before any verdict. But several late gateways moved no stream of their own, so they seem to have had no work in the lost zone. The last had had 1,162 suspicions by then, where others had 70 to 330.

It was then made to happen on one host: 72 stages, three gateways of one core each, 3,000 streams behind proxies. A line for each of a gateway's looks at its holders showed the rest.

| Cause | The rule that was missing |
| --- | --- |
| After each look a gateway rested for twice as long as its whole tick had taken. Every look also went through all the suspects' streams again, so ticks took 20 to 70 ms, and looks came 65 to 150 ms apart | A look rests by the shorter of the last two. Only going through a suspect's streams again waits for the long rest |
| A look counted at most 15 ms of silence, in case the answer was waiting to be read. So 120 ms took eight looks | Silence counts if other machines' heartbeats of that time have come through, and the holder's socket is empty (`health/hearing.go`) |
| By then the witnesses' answer was too old, and asking again took three more looks | Follows from the two above |
| Healthy holders whose heartbeats were unread became suspects. That made their machines count as late, and kept work off them | A holder with unread bytes is not late |
| A witness's miss that was read late counted only in a silent zone, and only for holders that were judged after the one asked about | It counts for all that it covers, and wherever the silence is proven |
| A gateway with no work in the zone learnt of its loss from the first resume, which it bound to dead stages | Two machines of every zone always owe an answer: about 50 polls a second for a zone that is not used |
| A silent zone's idle holders were polled from a budget of 64, and then one in 100 ms | They are polled at once |

Times are by when heartbeats were sent. So a pause of the whole cluster, or a delay of the gateway's whole network, proves nothing against anybody.

## What it gained

The time until all lost stages were given up, in ms, on three or four seeds of the simulator. The gateway runs for 3 ms between stops, from 50 ms after the loss.

| | Before | After |
| --- | --- | --- |
| Stops of 40 ms: a zone; a machine | 349 to 393; 349 to 392 | 177 to 220; 220 |
| Stops of 80 ms | 713 to 796; 795 | 215 to 381; 214 |
| Stops of 200 ms | Over 1,000 | 251 to 659; 659 |
| No stops, and little or no work in a zone of 80 stages | 873 to over 1,000 | 163 to 192 |

The first three rows are the gain of the proven silence and the late misses, since the simulator's ticks are short. The last is that of the two rules for zones. The rest between looks was not measured by itself.

On one host, the gateways' verdicts came after 390 to 650 ms of silence before, and 160 to 185 after. Those were single runs, and the host was busier in the first.

Two cells on separate machines lost a zone twice before these changes and twice after, with other changes between them too.

| Silent for, ms: half / 90% / all | Before | After |
| --- | --- | --- |
| Verdicts that waited last for a poll | 200 / 249 / 271; 246 / 373 / 493 | 172 / 199 / 222; 179 / 198 / 213 |
| For witnesses | 191 / 305 / 326; 201 / 399 / 470 | 179 / 205 / 294; 184 / 203 / 230 |
| The gateways' first move, after the loss | 199 / 274 / 274; 195 / 340 / 340 | 200 / 221 / 221; 172 / 228 / 228 |

No healthy stage was given up in that second run.

At full size, the first moves then came after 220 / 293 / 568 ms, and no healthy stage was given up until everything was killed. One gateway, whose host withheld 38% of its CPU, gave some of the zone's stages up after 0.25 s, and the rest only after 1.3 s. Those waited last for witnesses. Why was not traced.

**Gateways do not share verdicts.** After these changes, every surviving gateway's first verdict came 130 to 180 ms after the loss, and a permit is 120. Another's word could save a part of the rest at most. It would need a new message, and a proof that both are on the same side of a cut. That was argued, and not built.

## A lone machine

It had been given 180 ms from its last report, so that a pause of 150 cost nothing. It now gets 152 ms from the first report that it owes. Heartbeats may come twelve times in a permit where they are cheap, with a new permit for every second one, and a look is timed for when a verdict falls due. The worst of twelve seeds fell from 182 and 184 ms to 163 and 165, for one stage a machine and sixteen. Without the timed look it was 168 and 169. So the test's limit is 165 ms again.

**That alone made things worse on a host that withholds 60% of a machine's CPU.** Just after a zone's loss, when few streams have a standby, a false verdict costs seconds. Four seeds of twelve cost over a second, against two before. Such a machine's stops are mostly too short to enter its record of pauses. So it now gets six permits times the share that it reports as withheld, and the worst of those seeds is 867 ms.

Two more delays showed in traces.

- **Witnesses were asked again only after a long permit had ended,** if their miss had ended well before it. They are now asked in time to end with it: 281 and 339 ms became 228 and 268.
- **A gateway's own stop passed for a queue in the network.** The kernel's round trip was meant to tell them apart, but delayed acknowledgements keep it 4 ms over its quickest, which confirms a wait of 32. The machine then got three times that. On separate machines, a lost machine on a calm host had been given 245 to 280 ms by its two busiest gateways, most likely for this. In the simulator, one stop of 70 ms made a verdict take 310 ms, and now 158. A stage that is late to read can still earn its machine such a record.

## False verdicts

`BenchmarkFalseVerdicts`, six seeds, with one stage a machine and with eight. One event there counts up to 16 times.

| Trouble | Before | After |
| --- | --- | --- |
| All lose 2% or 5% of their packets, or one 15% | 0; 0 | 0; 0 |
| Pauses of 115 or 150 ms | 0; 0 | 0; 0 |
| Pauses of 200 ms | 146; 1,198 | 142; 1,194 |
| One host withholds 25% of its CPU | 0; 0 | **1; 13** |
| One withholds 70% | 0; 8 | 0; 10 |
| A gateway's withholds 70% | 0; 0 | 0; 0 |
| All withhold 25% | 30; 221 | 7; 93 |
| All withhold 70% | 26; 239 | 18; 138 |
| Copies fill a link of 1, 4 and 10 Mbit/s; prompts one of 2 | 32, 2, 1; 2 | 34, 0, 0; 1 |

A pause of 160 to 180 ms on a calm host used to be borne, and now costs the machine its work.

## Heartbeats by machine

They were not built. A permit is a promise to one process, so only the reports could be shared, and the permits would still go to each. Ten times the permit bounds what any such scheme could save: on one host, with 72 stages and 2,400 streams, a step then took 58 and 62 µs of CPU, against 66 and 68. The simulator counts one report for 44 steps in a cell of the target fleet, where a step costs twice that CPU, so the bound there should be about a twentieth. By the same count, reports and permits are 1,500 of a stage machine's 60,000 segments a second, before TCP's acknowledgements.

## The one-host goals

These are single runs, shortened, on a host that other work kept busy. A quiet one was not to be had.

| Workload | Worst extra wait, ms | Goal | Where the time goes |
| --- | --- | --- | --- |
| `machines-lost` with 4,500 streams, cores 78% busy: a power loss; a freeze | **431; 683** | 300 | Twelve stages share a core, so a machine that serves five gateways has permits of 480 ms. Where it served one, verdicts took 200 to 240 ms, for its record of pauses, and the takeover 190 |
| The same with half those permits, 89% busy | **807; 632** | 300 | So that was not kept |
| `zone-loss`, 96% busy: a power loss; a cut | **496; 569** | 450 | Not traced. The simulator, at 42% busy, had 300 before these changes |
| A frozen worker in `bench/serving`, six runs | **225 to 251** | 180 | 40 ms since the last token, 150 to 160 for a machine that may be pausing, and 40 to make the token again. With the permit alone it would be 200 |
| `lossy-cell` in the simulator, six seeds, at 0.1% and 0.5% loss | 255 to 300; 284 to 461 | 500 | |

## What failed

- **Counting the polls of an unused zone as timed answers.** Machines that were idle then entered the comparison of who is short of CPU, and looked well. With every machine squeezed, 87 stages moved.
- **Giving a suspect no permit with new work.** Only a holder's first binding brings one, and that nearly always comes before the suspicion. It was taken out before it was measured.
- The first idea was to ask the kernel when a socket last had data. That time is in ticks of up to 10 ms, and a gateway that is stopped between its own clock and the kernel's would err on the wrong side.
