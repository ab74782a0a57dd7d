# Cells, or the ring

At 1,000 stages a stream cost more than at 160, churn doubled the packets, and a zone's loss cost seconds. The plan was cells: each gateway would see only about 25 machines. **The ring stayed,** until [cells got a relay](dividing-into-cells.md).

## Method

The simulator ran the machines of the thousand-stage plan (four cores, eight stages, 320 streams each) at a quarter of the streams, one seed each. Requests were a fifth as long as real ones, so that a run could reach a steady state in minutes. That overstates whatever is paid for each request or each second, so compare only within a table. The 1,000-stage run took nine minutes, and 5,000 stages were not run.

## Where the cost of size is

| No fault, no conversations | 160 stages | 1,000 | 1,000, with quiet idle links |
| --- | --: | --: | --: |
| Pairs of a gateway and a stage that runs its work, for each stream | 0.110 | 0.110 | 0.112 |
| Connections for each stream | 2.4 | 5.8 | 5.5 |
| Frames for each token | 2.68 | 3.70 | 3.44 |
| Stage CPU for each token, µs | 1,589 | 1,662 | 1,654 |
| Gateway CPU for each token, µs | 93 | 120 | 112 |

The guess was that routes scatter in a large fleet. Here they do not, though [on real machines they did](#the-real-thousand-which-the-simulator-did-not-foresee): the ring keeps as few pairs at either size. All the difference is on idle links, between each stage and each gateway:

- **Reports** every 2 s. A stage now sends four a second in all, however many gateways there are.
- **News of stored turns,** one frame and its acknowledgement for each request and gateway. This is what remains. Traffic that never reuses a turn soon stops storing them, which these short runs do not reach.
- **Turns that a draining peer hands over** were announced one by one. Gathering them for 250 ms took the frames under churn from 4.36 to 4.01 a token, at 480 stages.

## Three cells against the ring, at 480 stages

The cells are commit 446dbbc. They do not look outside when full, which no run here needed.

| Traffic | Frames a token: ring | Cells | Millions of positions reused: ring | Cells |
| --- | --: | --: | --: | --: |
| Nearly even gateways | 3.09 | 2.62 | | |
| Uneven gateways (Zipf 0.8) | 3.03 | 2.52 | | |
| Conversations whose turns come to any gateway | 8.84 | 5.09 | 13.4 | **7.6** |
| Conversations that keep their gateway | 3.48 | 3.03 | 13.4 | 13.1 |

Cells save 13 to 17% of the frames and under 2% of the stages' CPU. But behind an ordinary load balancer they lose 43% of the hits, and the stages then need 58% more CPU. To find a turn in another cell, a gateway needs just the news that cells were meant to save.

The large cost is conversations that change gateways: each drags a pair, and its heartbeats, to another part of the ring. The cure for that is at the front, where the proxy can keep a conversation on one gateway.

## Churn

On 25 real machines, one change a second raised the packets by 40% on average, and the kernel's share from 18 to 24%. The simulator shows 35% more frames and 1% more CPU at the stages. A lost stage's streams go to ten partners, where each token travels alone until it comes home.

| Tried | More frames under churn |
| --- | --: |
| As it is | 35% |
| Streams come home without the newcomer's slow start | 34% |
| A slow start of 3 s, not 15 | 32% |
| Four move home at once | 36% |
| Five partners, not ten | 32% |

None was kept. A restarted stage could take its streams back in one batch, which was not tried.

## A zone's loss

Every standby was in another zone, as intended. On 25 real machines most streams went on within 400 ms, none between 600 and 900, and a sixth after 0.9 to 1.5 s. The first failovers had made the survivors late, the gateway had begun to doubt itself, and the zone's last machines kept their work until that passed a second later.

A machine's timeout now goes by the least doubt since it fell silent. Three cuts before and three after, in turn, cost 2,537, 697 and 1,450 ms against 701, 546 and 1,470. That version kept the least doubt for each stage. Keeping it for each machine is meant for the last of those, where the waits were still a second longer for one stage.

On a single host the same rule did harm: the first replicas that a full host made late lost their work before the rest showed the cause. So it applies only across machines.

## 600 stages on eight cores

With `churn-600` the 5 s promise broke where the release waited 0.7 s. Two things that had been added or removed for separate machines cost a crowded one dearly.

| Version, 40 s of the workload | Stages' kernel time, cores | Worst extra wait, ms |
| --- | --: | --- |
| 3aab045 | 1.5 to 1.8 | 855; 1,188; 1,490 |
| A permit of 120 ms for any fleet | 2.2 to 2.7 | 1,857; 2,710; 4,238 |
| A permit of 4 ms for each stage on a core, here 300 | 1.9 to 2.3 | 1,675; 1,988; 2,285 |
| And only the threads that have run are read for their run-queue time | 1.7 to 2.0 | 1,326; 1,517; 1,609; 2,072 |
| With no reading at all, which is not an option | 1.5 to 1.6 | 1,072; 1,198; 1,461 |

With four times the streams, both versions broke the promise, and the new one by far more; that was not run again after these changes.

## The real thousand, which the simulator did not foresee

Two runs on 125 machines collapsed under churn, with waits of 35 s and failed requests, where the release had waited 3.6 s. Neither the simulator nor a rehearsal on 25 machines with eight gateways had shown anything. Three loops fed each other, and each made more packets.

**Heartbeats.** A gateway that used 700 stages got 12,000 reports a second. Late ones brought polls, and a look at every holder every 5 ms. A permit now lasts 1 ms for each stage that the gateway uses, and stretches while it doubts itself. With 1,024 stages on 32 machines and eight gateways, churn cost 35 s before that and 194 ms after.

A third run at full size, with that change, still waited 7 s under churn and 9 s at the zone's loss. Each gateway went from 40 stages to over 400, and stayed there. What reproduced this on 25 machines was 32 gateways and 2.5 changes a second. One run of each, in ms:

| Version | Under churn | After it | Stages for each gateway at the end |
| --- | --: | --: | --: |
| As it was | 4,229 | 5,177 | 150 |
| A: no steering by heat, and distance that counts in a large ring | 2,631 | 2,518 | 126 |
| B: a machine is starved only if most of its stages queue | 6,516 | 10,739 | 92 |
| A and B, which were kept | 963 | 261 | 36 |
| A, and nobody is ever slow | 353 | 306 | 30 |

**False sickness.** Packets are paid for outside the stages, so a machine that was full of them looked starved, and one queueing stage was enough to say so. Leaving it scattered its streams. A fifth of the fleet was soon left.

**Choices over the whole ring.** Distance counted as a share of the ring, so among 250 replicas it was nothing beside chance differences in load and heat. The bound that cells would have given was real after all, and the simulator's equal machines hid the need for it. The two halves of A were not measured apart.

**The full size has not been run with A and B.**
