# Why a large loss collapsed, and what stopped it

Cutting off 8 of 25 separate machines cost 29 s and failed requests ([the first runs](separate-machines.md)). It now costs 2 to 3 s.

## Method

The machines are those of [the first runs](separate-machines.md#method). The load was four referees with `-urls`, 8,336 streams in all, with the files' uneven gateways. Faults were firewall rules and signals on each machine. A debug build logged, each second, every gateway's verdicts and moves, and every stage's queues. Each figure is one run, and is the worst extra wait in ms.

Two words from those logs recur below. A *bend* is a hop between two replicas. A *pair* is a gateway and a holder that runs something for it.

## The cause

The guess had been that a timer's lateness hides starvation. That is true, but it was not the cause. Within half a second of the cut, gateways had blamed a quarter of the *survivors* for "its peers cannot reach it", and half a second later two thirds.

- A link counted against a machine from the moment that it was reported. The graces of 3 s and 5 s, both added for this very event, never applied to that path.
- A machine was blamed if it had three times its fair share of the links that were *not yet explained*. Each verdict shrank that total, so the next machine qualified too.
- A blamed machine loses all its work. So the few that were left got 1,800 generations for each stage, against a mean of 250, and rebuilt them again and again.

Now a machine is blamed only if most of its own links are dead, or if it is an end of 80% of *all* the links that stall. The mode that followed a large loss is gone.

| Change, each on top of the last | Third cut off, spread |
| --- | --: |
| 0a7693a | 29,000; 21,034 |
| Blame by share | 4,020 |
| Everything below, after three other events | 2,003 (packed: 2,881) |

## Repairs first

After that, 16,000 new standbys still competed with the repairs, and their imports stood ahead of rebuilds in each stage's queue. Now a stage reports that streams wait for it, no copy starts on its machine meanwhile, and a standby's import is paced like its export. In the simulator, the second after a loss copies 9,863 positions against 50,881. The worst wait there did not improve (1,472 against 1,387), since rebuilds outweigh copies in that test.

One grace, in proportion to a machine's wait for a core, replaced separate ones for silence and for dead links. It also covers leases and stuck calls.

## Drains

Two machines used to drain in 1.3 s. That is 8,000 copies, four times the usual rate, and most of their cost is fresh pages at the other end. No budget felt it in time, and one such drain caused four false evictions.

| Two machines drain | Packed | Spread |
| --- | --: | --: |
| As fast as the budget allows | 1,312 | 714 |
| Spread over 6 s | 136 | 178, and one wait of 705 |

The cost is that a drain takes up to 6 s, and a process that waits for the name waits that long.

## Bends

A token that crosses a bend travels nearly alone, and on these machines a packet costs as much as several steps. Five changes a second on 200 stages made 11,000 bends, filled every core, and halved throughput. Nothing came home, because rebalancing waited for a calm that the bends prevented.

| Change | Tokens a second during the churn | Afterwards |
| --- | --: | --- |
| None, with 20 s of churn | 57,000 | 54,000 for the rest of the run |
| A borrowed stage is priced by its packets, and a bent route comes home on a busy fleet too; 15 s of churn | 73,000 | 87,000 after 12 s |
| And standbys on 4 replicas, not 10 | 74,000 | 87,000; not kept |

The worst waits in those runs, 2 to 3 s, were all at newcomers. An empty process looked like the best heir, so it got every orphan, with cold memory and no links. Heirs now count a newcomer as loaded, as new routes already did.

## Fleeing

A machine that was slow, or had lost the directory, was drained by copying from it, which is just what such a machine does badly. If a standby is ready, the heir now computes the last few positions itself. With exports of 5 ms, the simulator shows 39 ms and no failover, against 175 ms and 15. On separate machines it gained nothing (612 against 545), since there the heirs' fresh pages set the wait.

## What failed

- **Twelve stages pinned to one core of each of twelve machines.** That fleet is saturated before any fault. One power loss cost 30 s before the one grace, and 2.1 to 2.6 s after it. A third cut off still cost 13 to 17 s. The median wait for a core read 2 to 8 ms throughout, so the signal is indeed weak. The kernel's run-queue time would be better, and has not been tried.
- **Rebuilding a slow machine's prompts elsewhere** gained nothing by itself: first tokens were late because the verdict was. A machine is now slow as a whole once half of its stages are.
- **Pairs only grow.** They went from 300 to 1,700 over six events, and fall only as generations end. Each costs heartbeats. Making a gateway's few orphans draw no more work there helped a little (948 against 1,265 after five events).
