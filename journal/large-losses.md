# Why a large loss collapsed, and what stopped it

Cutting off 8 of 25 separate machines cost 29 s and failed requests ([the first runs](separate-machines.md)). It now costs 2 to 3 s.

## Method

The machines are those of [the first runs](separate-machines.md#method). The load was four referees with `-urls`, 8,336 streams in all, with the files' uneven gateways. Faults were firewall rules and signals on each machine. A debug build logged, each second, every gateway's verdicts and moves, and every stage's queues. Each figure is one run, and is the worst extra wait in ms.

Two words from those logs recur below. A *bend* is a hop between two replicas. A *pair* is a gateway and a holder that runs something for it.

## The cause

The guess had been that a timer's lateness hides starvation. That is true, but it was not the cause. Just after the cut, gateways began to blame *survivors* for "its peers cannot reach it": a fifth of them after one second, and over half after two.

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

That left a wait of up to 2 s at the very end of a drain, outside the referee's window for the fault, which was long taken for noise. The stages were handing their stored turns on, about 300 MB for a machine, all to one heir at once. With `--keep-turns 0` it vanished. Turns now go at 4 MiB a second for each stage, and the worst wait in the 6 s that followed was 86 ms, in one short run. A whole run of `machines-planned` still had one wait of 820 ms outside its events, against 1,814 before.

The cost is that a drain takes up to about 15 s, and a process that waits for the name waits that long.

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

## On one host

`machines-lost` on a 32-core guest, one run each. The host starved the second run, whose stages were 76% busy against 52%, so it is no clean control.

| Commit | Power loss | Kill | Freeze | A third cut off |
| --- | --: | --: | --: | --: |
| fdad873: blame by share | 318 | 420 | 335 | 6,675 |
| d4bf5e3: and the one grace | 384 | 553 | 723 | 3,586 |
| 7cb6de2: and repairs first | 241 | 274 | 256 | 747 |

**Floors.** When a whole replica goes silent, a stream can lose the token that was in flight (80 ms) and wait out a permit (120 ms). The heirs then compute about 30 positions for each of 2,000 bindings, which is 14 ms on eleven cores. That is 215 ms, and power loss and freeze are within a fifth of it. A kill could skip the permit, but twelve processes that die on one core take longer than a permit to free their memory, and only then do their sockets close. So its floor is the same, and the goal of 150 ms is below it. A cut from other stages needs a link's patience (280 ms) and its next check (up to 100 ms). A drain or a join has no floor but the 50 to 100 ms that some stream waits in any second.

## A lossy network

With 2% of every machine's packets lost, four machines and 32 stages had 88 needless evictions in 7.5 minutes. A heartbeat that is lost twice waits for TCP's timer, 200 ms and then 400, and a permit is shorter. Round trips cannot tell that from a busy fleet, since the quick repairs are only tens of milliseconds. The kernel can: it counts packets that arrive out of order. If most machines show some, all evidence gets the full grace. A stage that really freezes on such a network is then found by its lease, in about 2 s. The same cluster then had no eviction in 30 minutes, at the price of waits of up to 2.7 s. Nor did `saturated`, or 35% of `peak`, have any in 30 minutes with no fault.

Asking the kernel only when an answer was late did not work (104 failovers in the simulator, against 159 without and 0 now). Most links were never asked in time.

## 1,000 stages

125 machines of 2 cores, 25 gateways on machines of 6, 3 directory members, and 20 referees on 10 machines of 8; 40,000 streams, packed. For 25 s there were five changes a second (a kill, a drain and a move in turn), and then five machines lost power. The guests were noisy: four of them lost 27 to 45% of their time to the host.

| Commit | No fault | Churn | Five machines | Tokens a second, no fault | Stage CPU, no fault |
| --- | --: | --: | --: | --: | --: |
| 24fc50b | 1,488 | 1,800 | 8,426 | 436,000 | 38% |
| 9e4812e, with `--audit` | 2,145 | 4,627 | 3,719 | 385,000 | 62% |
| With gateways kept more firmly to their own part of the ring; not kept | 1,915 | 5,383 | 7,161 | 409,000 | 53% |
| 2098fc8 | 3,453 | 3,121 | 2,349 | 426,000 | 49% |

Only in the audited run did the referees check every token, and all were right. The audit found no broken promise in 382 million events, and at most one wasted hop for a step. It had no list of faults, so it did not judge waits. The goals of 300 and 750 ms were missed, and churn is worse than the release's.

The longest waits that were traced all passed through one sick machine. Leaving it took a second or two for each stage, because each had to deliver its last output first. 2098fc8 gives that output up after a second. The machine still got work back each time its penalty ended, since it looks well when idle. A penalty that gateways share, or a probation with a few streams, would be the next thing to try. The extra CPU is standbys for every generation, and pairs, which grew from 1,000 to 8,700.

## What failed

- **Twelve stages pinned to one core of each of twelve machines.** That fleet is saturated before any fault. One power loss cost 30 s before the one grace, and 2.1 to 2.6 s after it. A third cut off still cost 13 to 17 s. The median wait for a core read 2 to 8 ms throughout, so the signal is indeed weak. The kernel's run-queue time would be better, and has not been tried.
- **No standbys at all on a starved machine.** With `peak` on 16 cores, half of what its ramp needs, false evictions then cost whole rebuilds, and 256 requests failed. Copies that cost under a tenth of their rebuild now go on. The same seed then failed none, and its worst wait was 5.7 s. The release waits 3.2 s there, with first tokens of 80 s.
- **Pacing every standby's import** left a context of 100,000 positions without a copy, and it waited 6.6 s. That cause was found by reading. Long generations are now exempt.
- **Rebuilding a slow machine's prompts elsewhere** gained nothing by itself: first tokens were late because the verdict was. A machine is now slow as a whole once half of its stages are.
- **Pairs only grow.** They went from 300 to 1,700 over six events, and fall only as generations end. Each costs heartbeats. Making a gateway's few orphans draw no more work there helped a little (948 against 1,265 after five events).
