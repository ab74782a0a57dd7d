# Moves that pay

## The problem

At full size, proxies' moves of streams [filled every row of the table](where-the-time-goes-3.md), the calm included. With 200,000 streams they cut 44,000 for silence with no fault.

## What the moves gained

These are from that run's histories, over about 200 s with no lost gateway or zone. A gateway is *starved* here if its host withheld 10% of its CPU or more on average.

| Streams | How many | Extra wait, ms: half / 90% / 99% / last | Over 400 ms |
| --- | --: | --- | --: |
| Moved to a sound gateway | 38,492 | 220 / 353 / 783 / 1,212 | 6% |
| Moved to a starved one | 9,462 | 252 / 499 / 965 / 1,704 | 17% |
| Stayed, through a gap of 200 ms or more | 41,701 | 180 / 291 / 480 / 1,238 | 3% |

The last row flatters staying, since the longest gaps were cut short by a move. The logs cannot say which streams moved for lag and which for silence.

**The first guess was wrong: a move itself was cheap.** A sound gateway had a token 56 ms after a resume arrived, and 127 for nine in ten. The rest was the wait before the cut. Three other things cost more:

- **Emptied gateways were filled again.** A lag was forgotten in about 2 s, but hosts withheld CPU for minutes. One gateway went from 1,250 streams to none, and back to hundreds, six times in 50 s. Another lost 14,000 streams in all.
- **A fifth of the resumes went to starved gateways,** which looked best when they had just been emptied.
- **A proxy's own machine stalled.** Once, 1,187 waits of over 400 ms were on one load machine within 2 s. Streams that moved then waited about as long as those that stayed. At twice the load, a quarter of the logged cuts for silence were by a proxy that left eight or more gateways within 2 s, while few others left them.

## The rules

| Rule | Where |
| --- | --- |
| A gateway with three stalls or lags in 30 s, where most peers have had at most one, is *unsteady*. It gets new requests last, and a quarter of a peer's share of a crowd, until it has had none for 30 s | `steady.go`, `crowd.go` |
| Its streams leave just after a token, if its lapses have cost more than a move does | `lag.go` |
| No stream moves for a wait that is shorter than the pool's moves have lately taken, unless its machine is lost | `strain.go` |
| While most of a large fleet's machines have just fallen silent, neither knocks nor lags count. The pulse's 350 ms stands | `strain.go` |

## On one host

`bench/stalls.sh` has twelve gateways, one proxy and 1,800 streams. Each pair ran side by side on a busy host, which withheld up to 4% of the CPU. "Before" is 74d45992, which already had the knock's excuse and the limit of 64.

| What stalls | Version | Streams moved | Waits over 400 ms | The worst, ms |
| --- | --- | --- | --- | --- |
| Two gateways, again and again | Before | 774; 679 | 340; 430 | 577; 554 |
| | 31a33554 | 368; 334 | 0; 0 | 278; 383 |
| The proxy's packets to most gateways | Before | 16,032; 13,923 | 10,566; 8,842 | 1,020; 1,173 |
| | 31a33554 | 16,347; 9,724 | 12,858; 5,250 | 772; 732 |

**Nearly all of the gain is from not refilling.** What still moves in the first case is what the two gateways had at the start. Without the second rule, one run moved 372 and waited 314 ms, against 286 and 395 with it: the first long stall emptied them either way. It was kept because, at full size, two of the four episodes that were traced had seconds of short stalls before the first long one. The third rule's own gain was seen only against a fake clock.

**The proxy's own stalls are little better.** An earlier pair moved 11,879 and 7,392, and waited 778 and 789 ms. Dropped packets make a short stall last until TCP resends, so many outlast 350 ms, and the gateways that were spared then do serve sooner.

Two stronger versions lost there, with stalls of 300 to 700 ms. Before, those moved 15,146 streams, and the worst waited 862 ms.

| While most machines are silent | Moved | The worst, ms |
| --- | --: | --: |
| Blame nobody for up to 1,050 ms (not kept in a commit) | 11,715 | 1,418 |
| Wait 700 ms for a pulse (fb8a397d) | 15,238 | 1,397 |
| **Set only knocks and lags aside** | 13,930 | 770 |

Waiting probably left streams to TCP's backoff. No evidence was found that tells a proxy's loss of a third of its peers from the loss of a zone. The kernel has the same view as the proxy, since the packets are held below it.

## On separate machines

Two cells, one run each, on hosts that withheld up to 70% from some gateways. The earlier runs of this size had gentler hosts, so there is no fair "before".

| Commit | The calm: last stream, ms; streams moved | A gateway with a fifth of its CPU | A gateway's power loss | What it showed |
| --- | --- | --: | --: | --- |
| 535591c7 | 766; 1,040 | 919 | 629, with no stream on it | A zone's crowd made the steady peers full, so a record stopped counting. A starved gateway took 540 resumes, which were the last. Fixed in 908e16ef |
| e24847e4 | 519; 353 | 730 | 504 | An empty gateway with half of its CPU was refilled five times in 70 s, whenever the oldest of its three lapses was forgotten. Fixed in 31a33554 |

In both calms, every move was from one gateway that lacked over half of its CPU, and the worst wait was for leaving a slow stage. In the second, resumes were 34 of the worst 1,000 waits, and cost at most 425 ms. So did the 730 begin with a slow stage, 18 s after the event. Those from the slow gateway itself were mostly under 400.

## The workloads

At a84995d5, on 32 cores whose host kept them waiting for 6 to 12% of the time. Worst extra waits are in ms, with the streams that were hit.

| Workload | 30% of the CPU | 15% | 15% of packets lost | Goal |
| --- | --- | --- | --- | --: |
| `gray-gateway`, seed 7701 | 202 (2,543) | 230 (2,552) | **549** (3,810) | 400 |
| 7702 | 348 (2,481) | **1,474** (3,753) | **868** (3,689) | 400 |
| 7703 | 221 (2,526) | 334 (2,492) | **632** (3,777) | 400 |
| `gray-gateway-direct`, 7702; its gateways were 93% busy before any fault | **1,195** | **7,545** | 2,528 | 800 |

`zone-with-proxies` took 506 ms for the zone and 315 for a gateway, against goals of 600 and 400.

**The record has a cost.** A gateway that has recovered stays empty for 30 s. With three gateways, the next fault then hits half as many streams again, and every miss of `gray-gateway` was such a fault. Lost packets cost 299 and 488 ms at 5a34757f. Many gateways, or hosts that stay starved, gain.

## What stands in the way

- **A calm with no move.** Hosts stall some gateways for 400 to 900 ms at a time. Their streams either wait that long or move. It takes three lapses to know such a gateway, and each 30 s without one lets it be tried again.
- **A starved gateway pays for each stream that leaves.** In a trace, 1,620 departures took all of its 0.3 cores for 750 ms, or about 140 µs each, with the tracing. So 3,750 take 1.8 s of all that it has, while the others need tokens. [Quicker and slower paces](a-slow-gateway.md#only-late-streams-move) both lost. Putting that work off was not built.
- **Without a proxy, the gateway has too little CPU for its streams.** With 2,000 streams and 15% of a core, each had a token about once a second, and the worst waited 1.7 s. In another run, one collection of garbage took 2.6 s, the lease ran out, and streams waited 4.6 s. Of its profile, 40% was the write to each client, 14% policy and 8% keep-alives. Both were on a busy host. Collecting less often would only lower the odds.
- **`paused-gateway-waits-long-at-peak`** is [short of CPU before its pause](bugs/paused-gateway-waits-long-at-peak.md).
- **200,000 streams** had not run again when this was written.

## Segments

A proxy sends one segment for each token to its client, and gets one acknowledgement: 14,917 and 14,913 for 14,770 tokens. At full size that is half of a load machine's 110,000 a second, and a stock client needs it. Shared connections carried ten tokens to a packet on one host, with 30 streams each. [A timer for larger batches](front-door.md#what-each-change-gained) had already gained nothing, and one host has no tunnel to show more. Nothing was changed.
