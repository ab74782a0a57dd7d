# Many machines

The aim was the promises on separate machines, and then 1,000 stages on 100 of them at 1,600,000 steps a second. Machines were scarce: five requests for them were refused, the sixth gave 47 small ones, and a request for 129 more was refused. So the first runs used network namespaces on one busy machine. Later the full load ran [on 44 larger machines](#the-full-load), and at last [on 113](#a-hundred-machines). [docs/fleet.md](../docs/fleet.md) has the figures from separate machines.

`baton bench` was patched for the earlier runs to print each second's longest wait. Nothing else differed from the commits named.

## In namespaces

Ten namespaces, with cuts made by wrong neighbour entries, and delay and loss by a small switch between TUN devices. The checker was given no list of faults, so it did not check the 5 s promise, except in the last row.

| Run | Commit | Result |
| --- | --- | --- |
| Five kinds of cut | 38c6d89 | Promises kept. Cuts between stages cost 2.0 s, and the others 0.3 to 0.6 s |
| The same | a303fce | 1.5 s both ways, 1.6 s one way, and 0.23 s for the others |
| 50 ms and 2% loss for 5 minutes, `--permit` 150, 300 and 600 ms | 1520046 | No failed request or false failover. A freeze cost 0.14, 0.31 and 0.63 s before the loss, and 2.0 to 2.7 s under it |
| The same at 200 ms | a303fce | The same; 0.22 s, and up to 2.9 s |
| Crashes, an isolated leader, an empty member, scaling; twice | 1520046, a303fce | Promises kept. The isolated gateway's streams waited 8.9 and 9.5 s |
| Scaling, then SIGKILL to everything | ea28ba1 | Serving again in 5.0 s, and every stream resumed |
| 200 stages, three times | 4270f57, ea28ba1 | The first had no gateways, through a mistake in its script. The others kept the promises |
| 600 stages on 8 cores, at a load average of 207 | b8c49e3 | **Broken**: see below |
| 600 stages, with 6 of those cores free | ea28ba1 | Promises kept, at 27,834 steps a second |
| 1,000 stages in 129 namespaces on 8 cores; 324 changes, six machines lost, ten cut off | 17d4cb9 | Promises kept, with waits to 3.4 s. The directory stalled as the load began: 442 requests were refused, and only 16 of 25 load generators gave a report |

### The wrong end of a dead link

A cut between stages cost two stalls of a second each. The history showed why: the first complaint cannot tell the two ends apart, so the reader was replaced, and its heir stalled on the same source.

| Rule | Both ways | One way | One pair of machines |
| --- | --: | --: | --: |
| Decide at the first complaint | 2.2 s | 2.3 s | 1.2 s |
| On a tie, wait one round of complaints | 1.1 s | 2.5 s | 1.3 s |
| And break ties by machine | 2.1, 2.4 s | 2.5, 2.5 s | 1.8, 2.1 s |
| Always wait a round, and compare machines first | 1.5, 1.3 s | 1.6, 2.7 s | 1.4, 1.3 s |

The guess that only ties go wrong was false. A healthy reader can have two dead links to the cut machine, to its source and to its standby, and so look worse than the culprit. The last rule is in use. It adds 0.2 s to a single dead link, and the 2.7 s is unexplained.

### Slow after a freeze

A stage that woke from a freeze was shunned as slow for 20 s. Its lag held the freeze, and with its work gone, no step corrected it. Now a stage with no work forgets its lag. The next lossy run had no such warning, against eight before.

### A starved directory

With 600 stages on eight cores that other work had filled, the members got 0.23 of a core each and stopped answering for the rest of the 40 s. 4,008 requests were refused and 6 failed as stalled. One of those ended 30.4 s after its last progress, which the checker reports as a hang: the limit is 29 s, and its gateway was starved too.

The 1,000-stage run stalled in a like way and recovered by itself. Clients' own retries kept the members busy: [the cause and the fix](directory-leases.md#a-slow-directory-stayed-slow).

## On small machines

All at 17d4cb9, once each, and the checker passed each one.

| Run | What is worth knowing |
| --- | --- |
| Six machines, as in the deployment page | Its install commands worked. There was no systemd, so a shell loop ran the units' command lines, with fixed ports. Stages that start together take names in any order, so replicas span machines |
| Its faults | Records were kept on a disk that the power cuts spared. The "empty member" was the same machine with its folder erased, and not a new one. The first drain fell between two loads, so it was repeated under load |
| A gateway cut off for 10 s with the leader, but not from its clients | Its streams waited 13.4 s. It now [lets them go](failover.md#a-gateway-that-is-cut-off) |
| Its failovers | 253 of 572 were unexplained. 15 were false, on busy machines during scaling. The rest were not traced; the isolated gateway and the names left over from the power cut are the likely causes |
| Nine machines, cuts | All 225 failovers were explained |
| Three lossy clusters, side by side | Three machines never started, so one cluster had 12 stages and one gateway, and another had two members. The load at 200 ms began too late to time the quiet freezes. The checker had no list of faults; the gateways' counters gave the false failovers |
| 200, 400 and 600 stages, then churn | 11,080, 22,201 and 33,090 steps a second. Churn cost 0.33 s, one lost machine 0.48 s and two 0.94 s. A partition of five machines cost 2.4 s, against an aim of 1.5 s |

The 2.4 s was not traced. The likely cause is that a gateway with more than two silent machines doubts itself for 1.2 s, and may then choose an heir on another cut machine, which it has no link to and so does not yet suspect. [The owner was changed](failover.md#several-machines-at-once) on that guess.

## The full load

Four more requests for machines were refused, and so was one to add 145. Two others gave 22 machines each, of 33 and 36. The last were asked for with 8 cores, so that the full load would fit on fewer.

The workload file intends twenty referees that each reach every gateway. That would have put 440,000 packets a second through tunnels, a fifth of them through one, so it was not tried. Each gateway got a referee beside it, with its share of the skew.

The referee passed every run below. With `-urls` it does not judge lost connections, refusals or a late first token. There were none of the first two.

| Run | Commit | Result |
| --- | --- | --- |
| 40, 80 and 160 stages on 2-core machines, no faults | d1a1040 | 70,600, 141,800 and 285,700 steps a second |
| 160 stages, 2 changes a second | d1a1040 | 378 ms |
| The same, then two machines lost, then 3 of the 14 left cut off | d1a1040 | 0.35, 0.79 and **3.5 s**, with 204 tokens over 1.5 s. Throughput halved, and was still about half 14 s after the heal. The checker passed it, but counted two wasted hops for one step, against an aim of one |
| 0.8 changes a second, one machine lost, 3 of 15 cut off | d1a1040 | 0.25, 0.64 and **2.5 s**, with 99 tokens over. The checker passed it |
| The same with a quarter of the streams, and no records | d1a1040 | 0.19, 0.24 and 1.07 s |
| 1,000 stages for 120 s; machines lost by a cut and then a power cut | 126af13 | 1,053 ms at worst; 40.9 million tokens; 388 changes in 73 s |
| 240 and 500 stages | 126af13 | Stopped in the ramp: a mistake in the script left out a machine |
| 1,000 stages for 52 s, with records | b28c939 | **1,682 ms** for one token, not traced; 16.0 million tokens; 1,487,000 steps a second. The checker passed it |
| 240 and 500 stages | b28c939 | In the manual |
| 1,000 stages for 120 s; machines destroyed | b28c939 | 1,464 ms at worst, 13 s after the larger loss; 41.5 million tokens; at least 372 changes. The checker was reading the earlier records on a gateway's machine |

The stages had 17 machines of 8 cores and 14 of 2. Gateways had from 7,800 streams down to 600. The two runs of 120 s, at 126af13 and b28c939:

| From | What happens | Steps a second | p99 extra wait, ms | Longest, ms |
| --: | --- | --: | --: | --: |
| 31 s | Nothing | 1,724,000; 1,761,000 | 49; 27 | 323; 95 |
| 45 s | Five changes a second | 1,655,000; 1,700,000 | 66; 39 | 408; 411 |
| 64 s | A machine of 10 stages is lost | 1,657,000; 1,671,000 | 65; 55 | 382; 402 |
| 77 s | A machine of 50 stages is lost | **1,473,000; 1,500,000** | 120; 180 | 793; 1,464 |
| 95 s | Five machines of 10 stages are cut off | **1,258,000; 1,287,000** | 220; 200 | 1,006; 1,141 |
| 103 s | The cut heals | **1,391,000; 1,377,000** | 140; 140 | 1,053; 1,365 |
| | All, from 31 s to 120 s | **1,542,000; 1,560,000** | 120; 120 | 1,053; 1,464 |

After the cut healed, the slowest first tokens took 7.4 s and 6.0 s. `baton audit --tolerance 120ms` read the 52 s run's 240 million events, 4 GiB, in 7 minutes; 21 of its 23,593 failovers were not explained by a fault. Clocks were within 66 ms.

### What a partition costs now

In the 2.5 s run, the gateways' history shows that 96% of the failovers began within 0.65 s of the cut, so finding the fault is no longer the cost. The busiest survivors were 80 to 90% busy, and the run with fewer streams points to that too.

The first guess was that slow round trips stop the moves home, so that routes stay scattered. The history shows the opposite: from 2.3 s after the cut, there were about 4,700 moves to rebalance and 1,250 away from "slow" stages in 3 s, on machines that had no CPU for them. In the lighter run some went from one replica to its neighbour and back. But those moves [were not the cause](#easing-a-mass-loss) of the longest waits.

## Easing a mass loss

The 2.5 s scenario again, on 16 machines of 2 cores for stages and 3 of 8 for gateways, referees and the directory. Churn began at 24 s, a machine was lost at 30 s, and three more were cut off from 43 to 51 s. No run kept audit records. The referee checked every token, and no request failed or was refused. The machines slowed over the half hour: the quiet median extra wait went from 7 to between 10 and 15 ms. So compare neighbouring runs.

### Where the time goes

The guess that moves cause the long waits was wrong. Those waits begin at the cut, and are mostly over before the first move. With stolen time counted, most survivors were 95 to 100% busy in those 2 s.

Gateways were patched to print the route of any stream that had waited 1.2 s. In a sample of them, most had a stage on a holder with 100 to 600 ms of model work waiting, often rebuilds from nothing, for generations that had no standby left. Such a holder gets a sixth of a core. Its neighbours on the machine spend the rest, in part on replacing standbys.

| CPU profiles, at 5aafd4b | Stage, quiet | Stage, in the cut | Busiest gateway, quiet | In the cut |
| --- | --: | --: | --: | --: |
| Samples | 58 | 120 | 769 | 1,071 |
| Cores | 0.036 | 0.057 | 0.96 | 0.77 |
| The model's steps | 38% | 25% | | |
| `memmove` | 9% | 25% | 4% | 2% |
| Importing copies, its `memmove` included | 3% | 13% | | |
| System calls | 16% | 22% | 52% | 48% |
| The owner's ticks | | | 3% | 6% |

The stages' samples are few, but they point to copying. Gateways are not the limit.

Slow first tokens recurred, in the cut as well as after it. Of those over 2.5 s, 28 of 30 in one run and 62 of 86 in another were behind one or two holders. A holder that has lost its generations looks empty, and 200 ms of waiting prompts weighed only as much as one generation. So it got most new requests, and read them in turns with its sixth of a core.

### Designs

All are in commit 02fc476. They were run in turn for 63 s, with two seeds. Steps a second are in thousands.

| Design | Steps in the cut | After it | Longest wait, ms | Tokens over 1.5 s | First token, s |
| --- | --: | --: | --: | --: | --: |
| As it was | 168; 130 | 219; 160 | 2,026; 2,112 | 74; 109 | 4.7; 5.3 |
| a. No moves, and nobody is slow, for 10 s | 189; 167 | 219; 207 | 3,006; 1,868 | 83; 85 | 6.7; 5.1 |
| b. One move a round for 200 generations, for 30 s | 187; 148 | 239; 199 | 2,772; 3,274 | 101; 68 | 4.1; 6.2 |
| c. No new standby for 1.5 s | 169 | 175 | 2,593 | 163 | 3.7 |
| d. Standbys and borrowed stages on the nearest replica | 163 | 179 | 2,643 | 92 | 3.9 |
| e. New work goes to whole replicas | 154 | 197 | 2,131 | 89 | 4.0 |
| b, and g: 1 ms of backlog weighs as a generation | 147 | 203 | 2,466 | 28 | 3.5 |
| b, c and g | 161; 182 | 214; 189 | 1,514; 1,461 | 2; 0 | 2.4; 2.0 |
| The same, and f: one standby a round for 20 generations | 203 | 201 | 1,214 | 0 | 2.1 |

Fewer moves help throughput, and not the longest wait. Keeping routes together cut the pairs of stages in use by a fifth, and gained nothing. Only holding standbys back shortened the wait. With c alone the cut itself cost 1,098 ms. The 2,593 ms came with a freeze 2 s later, when most generations lacked a standby: that is the price.

The last row was kept, with changes. It needs a tenth of the busy links to be late, and starts again only after 5 s, or churn could put standbys off for ever. Both rations last 20 s. Work leaves a slow stage unrationed, and a generation that waits to move gets a standby. From the second run on, so does a holder with much uncopied state. These runs alternated, for 80 s each and with three more seeds:

| | Before, at 6fec480 | After |
| --- | --: | --: |
| Longest wait, ms | 2,675; **5,428**; 2,511 | 1,700; 1,478; 1,788 |
| Tokens over 1.5 s | 90; 573; 98 | 20; 0; 4 |
| Steps in the cut | 126; 115; 113 | 166; 159; 156 |
| In the next 11 s | 162; 132; 155 | 174; 187; 184 |
| In the last 17 s | 233; 186; 219 | 189; 190; 186 |
| From the cut to the end | 186; 153; 174 | 179; 182; 178 |
| First token, s | 11.8; 5.4; 3.6 | 7.0; 4.1; 4.6 |

The 5,428 ms broke the 5 s promise, and the referee failed that run; it passed all the others. Waits are clearly shorter. Throughput is only evened out, since the moves come when the rations end.

100,000 seeds pass. Seeds give holders no machines, so they were run again with four.

## A hundred machines

A later request for 113 machines was granted whole. Three runs at 2d3f6be met both aims over the run, with the referee unpatched; [fleet-runs.md](fleet-runs.md) has the figures. They had 450, 447 and 443 changes. One machine was destroyed. The other losses were cuts that outlasted the run, which to the survivors is a power cut.

The dip after the losses was 4%, where 44 machines had 12%, and 11% in the cut, against 25%. Four things differ, and they were not told apart: a fifth more cores for stages, ten stages to a machine, even gateways, and the rations above.

## Left open

- The small cluster still misses 1.5 s in two runs of three.
- Moves surge when the rations end, and first tokens are slow again then. A ration that grows, or ends when the stages' lag does, was not tried. The rule is off for the loss of one machine, after which first tokens took up to 5.2 s.
- Throughput at 1,000 stages falls just below 1,600,000 while 11% of them are out of reach. Extra waits rise, and a closed loop slows with them. That size was not profiled.
- A move took 5 s at the median and 31 s at worst, with streams flowing meanwhile.
