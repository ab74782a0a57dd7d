# Many machines

The aim was the promises on separate machines, and then 1,000 stages on 100 of them at 1,600,000 steps a second. Machines were scarce: five requests for them were refused, the sixth gave 47 small ones, and a request for 129 more was refused. So the large run was never made, and the first runs used network namespaces on one busy machine. [docs/fleet.md](../docs/fleet.md) has the figures from separate machines.

`baton bench` was patched for these runs to print each second's longest wait. Nothing else differed from the commits named.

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

## On separate machines

All at 17d4cb9, once each, and the checker passed each one.

| Run | What is worth knowing |
| --- | --- |
| Six machines, as in the deployment page | Its install commands worked. There was no systemd, so a shell loop ran the units' command lines, with fixed ports. Stages that start together take names in any order, so replicas span machines |
| Its faults | Records were kept on a disk that the power cuts spared. The "empty member" was the same machine with its folder erased, and not a new one. The first drain fell between two loads, so it was repeated under load |
| Its failovers | 253 of 572 were unexplained. 15 were false, on busy machines during scaling. The rest were not traced; the isolated gateway and the names left over from the power cut are the likely causes |
| Nine machines, cuts | All 225 failovers were explained |
| Three lossy clusters, side by side | Three machines never started, so one cluster had 12 stages and one gateway, and another had two members. The load at 200 ms began too late to time the quiet freezes. The checker had no list of faults; the gateways' counters gave the false failovers |
| 200, 400 and 600 stages, then churn | A partition of five machines cost 2.4 s, against an aim of 1.5 s |

The 2.4 s was not traced. The likely cause is that a gateway with more than two silent machines doubts itself for 1.2 s, and may then choose an heir on another cut machine, which it has no link to and so does not yet suspect. Suspecting a whole machine at once would be the thing to try.
