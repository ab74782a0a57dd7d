# The fleet runs that the manual of 24fc50b reported

These runs used the policy of their day, before [one detector and one budget](../docs/architecture.md#safety-and-policy) replaced it.
[many-machines.md](many-machines.md) has the other runs, the failed ones included.

1,000 stages on 100 machines ran 40,000 generations at 1,780,000 steps a second, under five changes a second. With lost machines and a partition as well, they ran at 1,725,000 and no stream waited more than 1.3 s extra. No request failed or was refused, and no token was wrong.

The machines were AMD EPYC guests with 4 GiB for each core. Their processors may differ by a factor of two, and their network is tunnelled through the same cores, so it is slower than a real one. An *extra wait* is the time between two tokens, less the model's step delays. The tables give the longest of any stream.

## 1,000 stages

| Part | Machines |
| --- | --- |
| 1,000 stages | 100 of 2 cores, with 10 each. Names are dealt at random, so that a replica spans machines |
| 25 gateways | 10 of 8 cores |
| 3 directory members | 3 of 2 cores |

Nodes have a key, the model flags of `bench/workloads/fleet-share.json`, and otherwise the defaults. Twenty [referees](../bench/referee/README.md) play that file with `-urls` and `-goals`, each with its own seed, and check every token. Two run on each machine of gateways and use only those, so clients' traffic does not cross the network and is less skewed than the file's.

From 30 s to the end at 120 s, five stages a second are moved to another machine, drained, killed or frozen for 3 s. In the second and third runs, one machine is also lost at 66 s and five at 79 s, for the rest of the run. Five more are cut off from 97 to 105 s. All three are at commit 2d3f6be.

| Faults | Steps a second | p99 extra wait, ms* | Longest, ms | First token, p99* |
| --- | --: | --: | --: | --: |
| Five changes a second | 1,782,000 | 41 | 516 | 2.3 s |
| And lost machines and a partition | 1,730,000 | 64 | 1,210 | 1.6 s |
| The same, to other machines | 1,725,000 | 59 | 1,232 | 2.1 s |

\* Of the worst referee.

The aims are 1,600,000 steps a second and 1.5 s. By the gateways' counters, the third run did 1,777,000 under the churn, 1,704,000 without six machines, **1,577,000** during the cut and 1,668,000 after it.

These runs kept no audit record. One on [44 fuller machines](many-machines.md#the-full-load) did, at b28c939: its 240 million events showed no broken promise, and no step that wasted more than one hop.

## Three sizes

The same load for each stage, with no faults, for 15 s after the ramp. One run each, at b28c939, on machines with 10 stages for 2 cores or 50 for 8.

| Stages; their machines; gateways | 240; 8; 6 | 500; 14; 12 | 1,000; 31; 25 |
| --- | --: | --: | --: |
| Cores of the stages' machines | 40 | 82 | 164 |
| Steps a second | 427,600 | 884,400 | 1,761,000 |
| The same, for each stage | 1,782 | 1,769 | 1,761 |
| p99 extra wait | 27 ms | 22 ms | 27 ms |
| Cores used for 10 stages, tunnel included | 0.60 | 0.62 | 0.64 |
| TCP segments a second from a stage, data and heartbeats together | 1,790 | 1,770 | 1,850 |
| Bytes a second between a stage and the directory | 297 | 297 | 297 |
| The same for a gateway | 3,580 | 3,550 | 3,550 |
| Links of a gateway: mean; most | 87; 168 | 113; 284 | 94; 248 |
| Cores of a directory member's process | 0.10 | 0.18 | 0.22 |

The clients are a closed loop, so this shows that cost and waits stay level as the cluster grows, and not the most that it can do. Under churn, a gateway's traffic with the directory rises to 10,300 bytes a second, since it hears of every change.

## Leave CPU to spare

Faults scatter routes over replicas, which makes batches smaller. With 1,000 stages on 164 cores, not 200, their machines sent 1.8 times the segments and used 1.3 times the CPU under faults, and the partition slowed them to 1,270,000 steps a second.

It is worse in a small cluster. 160 stages on 16 machines of 2 cores ran 6,400 streams at 275,000 steps a second. Under 0.8 changes a second, one machine was lost, and 13 s later three more were cut off for 8 s. That leaves the others no CPU to spare. Three runs:

| From | Steps a second | Longest extra wait, ms | Slowest first token, s |
| --- | --: | --: | --: |
| The churn, and the lost machine | 243,000; 240,000; 254,000 | 1,006; 563; 536 | 4.0; 3.1; 2.7 |
| The cut | 166,000; 159,000; 156,000 | **1,700**; 1,478; **1,788** | 2.8; 4.1; 2.7 |
| The heal | 174,000; 187,000; 184,000 | 1,346; 607; 838 | 3.5; 1.8; 1.7 |
| 11 s after it, for 17 s | 189,000; 190,000; 186,000 | 585; 1,222; 993 | 7.0; 3.8; 4.6 |

20, 0 and 4 tokens waited over 1.5 s. A gateway that loses a tenth of its busy stages, on several machines, starts no standby copy or move for 1.5 s, so that rebuilds get the CPU. It then rations them until 20 s have passed. More generations lack a standby meanwhile, so a further fault costs more, and the postponed moves keep throughput low for longer.

Give the directory its own CPU too: [a starved one](many-machines.md#a-starved-directory) lets leases lapse.

## Small clusters

These figures are from one run each at commit 17d4cb9, on machines of one core. They are older than 24fc50b's handling of resumes, permits and cuts. `baton bench` checked every token, and `baton audit --tolerance 100ms` found no broken promise.

### Faults

Six machines are set up as in [deploy.md](../docs/guides/deploy.md): each has four stages, and three also have a directory member and a gateway. 90 streams kept those three about 90% busy.

| Fault | Extra wait | Notes |
| --- | --: | --- |
| Power cut of a machine with a member, a gateway and stages | 3.1 s | Its gateway's clients resume elsewhere after 3 s of silence |
| Power cut of every machine, restarted at once | 10.2 s | Every stream resumed, and every name got a higher epoch |
| A member's machine restarts with an empty directory folder | 3.0 s | It had a gateway too. The member caught up 1.4 s after it joined |
| A machine of stages cannot send; cannot receive | 0.34 s; 0.86 s | |
| The leader's disk does 20 operations a second, for 15 s | 0.16 s | Another member took the lead |

For cuts that tell the roles apart, nine machines run 3 members, 2 gateways and 16 stages, with a replica's stages on four different machines, under 60 streams.

| A machine of four stages | Extra wait |
| --- | --: |
| Is cut from the directory only | 0.83 s |
| Is cut from other stages only | 1.35 s |
| Cannot send; cannot receive | 0.27 s; 0.54 s |

### A slow, lossy network

The nine-machine layout, with 50 ms of delay and 2% loss each way on every link between nodes, for 320 s. Delay alone adds 250 ms to each token.

| `--permit` | Failed requests | False failovers | Extra wait, p99 and longest | After a 3 s freeze | The same, on a quiet network* |
| --- | --: | --: | --: | --: | --: |
| 150ms, with 12 stages and one gateway | 0 | 0 | 0.59 s, 1.0 s | 2.4 s | 0.14 s |
| 200ms | 0 | 0 | 0.67 s, 1.1 s | 2.9 s | 0.22 s |
| 600ms, with two members | 0 | 0 | 0.68 s, 1.6 s | 2.6 s | 0.63 s |

\* From network namespaces on one machine.

Permits grow with the round trips that a gateway sees, so on such a network `--permit` changes little. With 24fc50b's rule and default, in namespaces, five such minutes took work from a healthy stage four times and failed no request, and a freeze cost 1.4 to 2.2 s.

### Adding, moving and removing stages

On the six machines and three more, under 90 streams:

| Change | Extra wait |
| --- | --: |
| Two machines join with `baton stage --stage N` | 0.46 s |
| `--replace` moves a name to another machine | 0.11 s |
| A machine's stages get SIGTERM | 0.14 s |
| `baton drain` of a machine's stages, one by one | 0.16 s |

From the join to the last drain, gateways on those busy machines took work back from a healthy stage three times. No request failed.
