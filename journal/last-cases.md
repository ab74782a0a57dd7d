# The last run of the cases

The cases are 161 scripts, kept outside this repository. Each shows one fault of an earlier version on real processes. They ran four at a time on four cores of a busy host.

| Section | Cases | 605aeaa0: right as written | Right once adapted | c464683f: right |
| --- | --: | --: | --: | --: |
| 1. Wrong answers and lost data | 31 | 30 | 1 | 31 |
| 2. Steps that run twice | 9 | 9 | | 9 |
| 3. Security | 24 | 24 | | 24 |
| 4. Requests fail, or a cluster does not come back | 47 | 40 | 7 | 47 |
| 5. Waits of over 5 s | 14 | 11 | 3 | 13 |
| 6. Other promises | 17 | 17 | | 17 |
| 7. Open in 4184008 | 19 | 18 | 1 | 19 |

The one failure is the known issue `hung-call-holds-bystanders`: two or three of 24 streams wait 23 to 25 s, and all complete. It showed in 4 of 5 runs of c464683f, 0 of 3 of 605aeaa0 and 1 of 6 of 4184008. So it may have become likelier. That was not traced. With a longest call of 2 s declared, all six runs were right, and their longest waits were 2.2 to 3.7 s.

In the earlier round, the three adapted cases about memory, and `few-replicas-killed-collapse`, ran on 1eb29f75. `standby-stays-on-same-machine` failed in its set-up once, since its stream was not on the expected machine. That was not traced, and a second run was right.

After the last fixes they ran again, on 8e40fd22 and, for sections 1 to 3, 6 and 7, on 0accfd68, which has the same serving code. 145 were right as written. Seven more were right with the HAProxy and rollout changes below, or with a ready build of the old version. The hung call failed again. The other eight got no valid run: one needs etcd 3.7, and the cases about members, memory and ten cores were not adapted again.

## What was adapted

No verdict's limit was changed.

| Cases | Why they did not run, or failed | The change |
| --- | --- | --- |
| The four with HAProxy | The example now listens with TLS | The script replaces that line |
| `gateway-rollout-outruns-dns` | It reads `minReadySeconds` from manifests that are now a chart. With the 0 that it got, 31 of 69 requests had 503 | It reads the rendered chart |
| `moved-member-returns` | A move needs the operator's word | `baton member move` |
| `damaged-database-crash-loop` | So does the loss of most disks | `baton member reset` |
| `nearly-full-store-stops-streams` | A new cluster reserves all of `max_tokens`, and accepted 2 requests where 4184008 took 34 | Short answers come first. Then 35 are accepted |
| `full-peer-is-never-asked-again`, `drain-shuns-peer-that-was-full` | The request that should fill the peer is refused | A third replica runs until it is accepted. Whether the peer then dropped its standby was not checked |
| `comeback-after-shortage`, `few-replicas-killed-collapse` | They need ten cores | 200 stages, 14 gateways and 700 streams on three, which shrink to one. The full size was not run |

## The one find: guests in a shortage of CPU

`comeback-after-shortage` takes two thirds of a fleet's cores for 12 s. It passed at first, but only just, and then failed on 68a2391d. These are tokens a second, of about 870, in the 5 s up to each time after the cores came back.

| Commit | 3 s | 8 s | 18 s | Worst wait, s | Gateways that started anew |
| --- | --: | --: | --: | --: | --: |
| 4184008 | 473; 382 | 879; 869 | 861; 874 | 12; 12 | 0; 0 |
| 605aeaa0 | 0 | 89 | 483 | 26 | 14 |
| 68a2391d | 113; 9 | 847; 11 | 874; 14 | 16; 48 | 4; 13 |
| Waiting for a late jury | 339 | 856 | 882 | 13 | 0 |
| And for a fleet that is behind, 1eb29f75 | 301; 200 | 861; 873 | 878; 877 | 14; 15 | 0; 0 |
| c464683f | 373 | 889 | 866 | 14 | 0 |

**Cause.** The directory and the juries are late together, so gateways' leases lapse. A gateway then became a guest after 0.4 s. That remade its links to all stages, and stages with no lease followed it and claimed their names again. This work made the other juries later. 4184008 only waited.

**Fix.** A gateway does not become a guest while most of its jurors still vouch, however late. Three of 14 gateways had also paused, so that no jury could renew them. Those wait while round trips to most stages queue for over a permit.

**A wrong guess.** The median of the latest round trips alone was too noisy. Two gateways slipped through, and 56 stages lost their names. The smoothed figure alone stayed high for over 10 s after a simulated shortage. So both must be high.

With 240 stages, 18 gateways and 900 streams, one gateway still lost its lease, and the fleet was back as soon.

**Still worse than 4184008.** In the depth of the shortage the fleet makes 1 to 20 tokens a second, where that made 75 to 222. This was not traced.
