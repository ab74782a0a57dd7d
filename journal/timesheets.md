# Showing where the time goes

A model tester gave both holders of one stage a call cost of 300 ms. The live page said Healthy, and all its cards looked alike. A stage's metrics showed 0.8 s of CPU while its engine had used 12.7 s. The trace of a request that crossed zones gave no cause. Every measurement of where time went had needed a harness.

The aim: someone who has not seen the cause finds a slow stage, a slow link and a starved gateway from the page alone, for under 1% of a step's CPU.

## Getting the figures to the page

| Option | Why not, or why |
| --- | --- |
| In heartbeats | Every stage would pay for every gateway, many times a second, with nobody looking |
| Stamps that travel with sampled tokens | Phases would add up exactly. But it changes the message that every step pays for, and says nothing of a process that work has left |
| Totals, with the asker taking differences | `baton status` would have to ask twice, a second apart |
| **Each process keeps its last 5 to 10 s, and is asked** | No message changes. A process reads its counters every 5 s, and sends nothing by itself |

Only the last was built. A look asks every gateway and 128 stages a second, those that gateways doubt first. So 2,000 stages take 16 s to be heard. Gateways have links to all of them, so a slow link shows in the first round.

## What was harder than it looked

**Baton's share, when the engine is in the same process.** The kernel gives one figure for both. A call that blocks uses no CPU, and one that computes uses all. So one call in 100 ms has its CPU measured, and that ratio is applied to all calls. Measuring every call would be two system calls for a step of 13 µs.

**Waits for a core do not add up.** A starved stage and its starved Python engine both waited during calls. The sum exceeded the calls' time, and the model read 0% though it had run for a quarter of the time. Waits within calls now count as one proportion.

**A round trip is not the network's.** The first version took the mean round trip, limited by the kernel's own queueing figure. On a starved machine it showed 12 ms between processes of one host: a reader that is late also has its kernel acknowledge late. Now the time beyond the quickest trip counts only if it stood for a quarter of a second and the kernel saw it, or if packets were lost. A gateway that lacked a core 96% of the time still showed 11 ms, so a starved process's links are left out altogether.

**A starved gateway looks idle.** The first version added up how late the node's timer rang. That found a gateway beside busy programs (91% of its time without a core), and missed one that was stopped for 70 ms in every 100: the page said Healthy, and 0%. Clients had left that gateway, so its timer rang twice a second, in step with the stops. Now a gateway tries to wake at random moments, 20 times a second, and counts those that it misses by 4 ms. The same fault reads 67%.

**Busy is not full.** A slow stage's engines were busy 91% of the time, and the page advised more processes. Its load was 3% of what fits: an engine that batches is always busy. More processes would have saved 7 ms of 42. The advice now goes by the stage's need, and by whether tokens wait longer than they compute.

**Room for more load** first went by stages alone, and promised 3,230% more beside gateways that were a quarter busy. It now takes whichever is shorter.

**A gateway's loss has no start.** The newest cursor's time seemed to say when it was last heard. Cursors are rare, so a kill looked unnoticed for 213 ms. Such an incident now counts from the first resume, and says so. It therefore leaves out the time that a client takes to notice a freeze.

**A page that changes height loses clicks.** The table of first tokens vanished 10 s after the last one, and moved the buttons below it. A browser test's click then missed. The tables now keep their rows. A finding still moves the page as it comes or goes, so the tests press buttons by element and not by position.

## Naming the cause

Each fault makes the others' symptoms. A starved process computes slowly and answers late, and a slow process raises its stage's mean. So causes are taken in order (CPU, disk, a full gateway, links, one engine, a stage), and a process that is explained is left out of the later comparisons.

A slow link belongs to many things: two processes, two machines, two zones. Each of those scores one for a slow link, and loses one for a quick link. The best is named, so a machine's cable is one finding and not forty.

An idle fleet on a busy machine was first reported as slowed. With no tokens there is now no finding.

## Results

Real processes in network namespaces: 4 machines, 16 stages, 3 gateways and 90 streams. Each fault ran once on the version that first passed it, so these are no rates.

| Fault | The page's first finding |
| --- | --- |
| None | None |
| One stage's calls take 25 ms, and not 2 | Stage 2 is the bottleneck |
| One process's do | fake/r0/s2 on cedar is slower than the rest of stage 2 |
| 30 ms on one machine's cable | The network of cedar is slow (31 ms) |
| 20 ms between two machines | The network link between birch and dune is slow (21 ms) |
| A gateway beside busy programs | gateway/2 on cedar is starved of CPU (91%) |
| A gateway stopped 70% of the time | gateway/0 on anvil is starved of CPU (67%) |
| A slow cable, among 300 stages on 12 machines | The network of anvil is slow |

The cost is the share of CPU profile samples in the counting and answering code, over 25 s of `baton up` with 8 stages. The four clusters ran side by side, once, and the host withheld 2% of the CPU. The samples are few: 4 to 28 in each cell but one. They miss the scheduler's work for a gateway's probes.

| Load | Stages | Gateway |
| --- | --- | --- |
| The default model, 1,000 streams | 0.10% | 0.38% |
| The same, with the page open | 0.19% | 1.2% |
| The cheapest step (13 µs in all), 3,000 streams | 0.47% | 0.66% |
| The default model, 30 streams | 0.56% | no sample |

A model tester who saw only screenshots, with no word of the causes, then judged seven clusters rightly: three starved gateways, two slow links and two with no fault. The draw gave it no slow stage. It found the slow links unmarked below the headline, the slowest 1%'s parts not adding up, and several figures without units.

## Cables that spare most links

A narrow or lossy cable slows only the links that were busy or unlucky just then. The quick ones counted against its machine, so one or two paths were named. A machine is now named if it has slow links, and slow or lossy ones to most other machines. In four new runs, two of each fault, three named the machine. One with 5% loss had no finding. Paths that a finding is about are marked in the list.

A trace had only the gateway's round trips. A stage's report now also names up to eight sources that are over 10 ms away, and is no longer if it has none.

A look asked each process every second, for figures that cover 5 to 10 s. It now leaves one alone for 2 s after its answer. With the page open, the gateway's share was then 0.8%, from 16 samples in one run on a busy host.

## What is left

- The gateway that somebody looks at works in proportion to the fleet, as it already did to list it. Summing 2,000 sheets with a slow link among them took 0.11 to 0.14 s a round, on a busy machine.
- Lost packets alone make no finding, unless some links are slow too.
- A first token's phases overlap, since a long prompt is in several stages at once.
- A stream that runs in another cell brings no times of silence with its moves.
