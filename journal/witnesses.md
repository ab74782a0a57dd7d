# Witnesses

## The problem

A gateway that hears nothing from a machine cannot tell that machine's loss from a fault of its own. It used to guess. Its timeouts grew with the share of machines that were silent, and it excused any silence that TCP's timers might explain after an outage. So the more machines failed together, the later they were given up.

A stage also claimed that its network link might be full whenever it tried a new link to a peer, and its whole machine then got a second. On real processes, a zone's loss cost 1.1 to 1.3 s for that reason.

## What was built

- **A gateway asks two witnesses** to dial a suspect. They are processes that it has heard since the suspicion began, so it never asks a machine that was lost too. One question covers a machine for as long as none of its processes is heard.
- **The question is two frames of the link layer.** Every node is therefore a witness, gateways too, and no lease is needed. The witness asks to resume a session that never was, which only the suspect itself refuses as forgotten. The suspect needed no new code.
- **If a witness reaches the suspect,** the gateway tries new connections beside its silent one, and gives up after 1.8 s. That time counts only while it hears other machines without a break.
- **If no witness answers,** the gateway waits for the directory. With two machines there is none, and the limit is 1.8 s in which no new connection got through.
- **Timeouts still stretch,** but only with machines that answer late or lose packets. Silent ones do not count.
- **A gateway that misses all stages asks other gateways** before it sends its clients away. If they reach a stage that it cannot, it still does, since its clients are better off there.
- **A rebuild avoids the suspect's zone** until a machine there is heard again, and leaves a machine that turns out to be late too.

`outage.go`, `takeover.go` and the rounds of probes are gone. The code still grew: about 350 lines of `health` became 520, of which 90 ask other gateways, and `link` gained 200. The design had hoped for 200 in all.

## What it gained

These are worst extra waits in the simulator after a power loss, in ms, over five seeds. Machines have CPU to spare, and a step takes 40 ms.

| Fleet | One machine, before | After | A third, before | After |
| --- | --: | --: | --: | --: |
| 120 stages | 213 to 241 | 209 to 241 | 387 to 524 | 268 to 287 |
| The same, with activations of 512 bytes | 996 to 1,045 | 208 to 227 | 1,188 to 1,871 | 266 to 279 |
| 2,000 stages, one seed | 467 | 460 | 1,963 | 561 |

The last row is slower, probably because each gateway uses far more than 120 stages, which lengthens its permits.

The replay of `zone-loss` at half scale gained little: 823 and 862 ms became 778 and 852. In a later run, every stage of the zone was given up within 209 ms of its machine's last heartbeat, and the worst wait was 838 ms. The rest is the takeover on busy survivors.

On real processes and 32 cores, `zone-loss` was cut down to its first two faults and the power loss of one machine, with three seeds. b2096db also has the new placement and the list of copies, so not all of the change is the witnesses'.

| Worst extra wait, ms | 4184008 | b2096db | Goal |
| --- | --- | --- | --: |
| A zone loses power | 1,144; 1,120; 1,082 | 354; 354; 434 | 450 |
| A zone is cut off | 1,584; 372; 395 | 465; 391; 396 | 450 |
| One machine loses power | 248; 242; 996 | 300; 312; 355 | 350 |

One machine's loss no longer costs a second now and then, but its usual worst wait rose by 50 to 110 ms. That was not traced. The simulator shows no such rise from witnesses alone.

A machine that freezes within 15 s of losing packets still costs 1.9 s, as `machines-smoke` shows. It cost 1.8 s before.

## Each change by itself

| Change | Fault | Without it | With it |
| --- | --- | --- | --- |
| No allowance for untried links | One machine is lost while it sends prompts | About 1,000 ms | About 220 ms |
| Witnesses in place of doubt | A gateway with one stream loses a third of 30 machines | Given up after 144 to 428 ms | 144 to 161 ms |
| Leaving a rebuild on a late machine | 6 of 18 machines are lost, with no zones | 365 ms on average | 263 ms |
| Avoiding the suspect's zone | A zone is lost; the worst of ten seeds | 421 ms | 287 ms |
| Witnesses and new connections in place of excuses | A gateway beside stages is cut for up to 800 ms, again and again | Work lost in 18 runs of 300 on two machines, and 13 on three | None |
| Asking other gateways | All stages freeze or lose power for 3 s | 8 of 8 clients sent away | None |

## What it costs

- A machine that only its gateways cannot reach costs 1,770 to 1,800 ms, where it cost 217. A zone costs 1,830 to 1,860, where it cost 323. A cut of 1.2 s now redoes no step.
- A gateway on one of two machines gives the other up after 1.8 s. No rule can do better there: a cut that lets nothing through and a loss show it the same, and it must act within the 5 s.
- When every frame is suddenly up to 1.2 s late, 180 stages and 12 gateways send 4,950 to 5,700 frames a second, where they sent 4,500 to 4,830. Stages lose their work 12 to 26 times in 10 s, where it was 2 to 13. The witnesses are as late as the suspect until the timeouts have stretched.

On real processes, 200 stages and 20 gateways that had one core of their four for 12 s were back at full speed within 8 s, as before. Loss of 2, 5 and 10% of all packets cost no stage its work in six runs of 45 s, as before.

Witnesses did not make the 1.8 s for a lossy machine needless. When one simulated machine loses 15% of its packets for 10 s, its stages lose their work 6 to 12 times in 20 runs without that rule. With it they did so 4 times in 200 runs, where it was 8 times before witnesses.

## Thin links

Without the allowance for untried links, the simulator stayed nearly clean at 2 Mbit/s and over, but real processes behind `tc` did not. The cause was older. The kernel can send a flight as one packet, which then arrives whole and looks like a long path. Its window grew, and after a megabyte the link counted as fast.

A window now grows only while flights wait under 30 ms in queues, and a slow flight proves nothing. The kernel's own round trip says whether a wait was in the network or at a busy reader.

These are the times that a healthy stage lost its work, in three runs of 45 s each on real processes.

| What fills the link | Mbit/s | 4184008 | No allowance | And short queues |
| --- | --: | --- | --- | --- |
| Activations | 10 | 0, 0, 0 | 2, 2, 2 | 0, 0, 0 |
| | 4 | 1, 0, 0 | 1, 2, 2 | 0, 0, 0 |
| | 2 | 11, 6, 4 | 13, 17, 20 | 0, 0, 0 |
| | 1 | Not run | Not run | 2, 4, 4 |
| Copies | 20 | 0, 0, 0 | Not run | 0, 0, 0 |
| | 10 | 0, 0, 0 | Not run | 0, 1, 0 |
| | 4 | 1, 1, 1 | Not run | 1, 4, 2 |

So `thin-cable-redoes-steps` stays, for two kinds of fleet.

**Under about 2 Mbit/s, no rule that goes by measurement can help.** A shaped link passes the start of a burst at full speed, so nothing can be measured before the first flights queue. If those take longer than a permit, then heartbeats, warnings and witnesses all wait behind them, and the machine looks exactly as if it had lost power. Only a longer permit helps. In the simulator, 7 of 16 runs at 1 Mbit/s had a false failover, where 2 had before, and 1 of 16 at 2 Mbit/s, where none had.

**Copies do not go in flights.** Their window of 256 KiB takes 200 ms at 10 Mbit/s, and the allowance used to hide that. This can be mended, by sizing exports to the link. It was not done, since small exports are dear on engines with a fixed cost for each.

### Which fleets, measured later

These are the simulated minutes, of twelve, in which a healthy stage lost its work. Three machines serve two to six streams, with 4 KiB for each position.

| What fills the link | Mbit/s | Default permit | `--permit 1s` | Copies in flights |
| --- | --: | --: | --: | --: |
| Activations | 1 | 8 | 0 | |
| | 2 | 4 | 0 | |
| | 4 | 0 | 0 | |
| Copies | 2 | 12 | 9 | 8 |
| | 4 | 7 | 1 | 5 |
| | 10 | 4 | 0 | 0 |
| | 20 | 1 | 0 | 0 |
| | 50, 100 | 0 | 0 | Not run |

So the known issue had put both limits too low. In three runs of the first row, two prompts also had no token 35 s after the load had stopped. That was not traced.

**No rule can help once the data in flight takes longer than a permit.** Meanwhile the machine's silence is that of a lost one, which must be given up after a permit. A permit is 15 KB at 1 Mbit/s, which is under four such positions, and 30 KB at 2 Mbit/s, which is one first flight. Smaller flights only move that limit, and those of 4 to 8 KiB gained nothing: 25 failovers in 15 runs at 1 Mbit/s, against 16.

**For copies at 10 and 20 Mbit/s a fix exists,** so the issue stays open. Flights end it there, but were not kept, since they cost fast networks too much. A drain with large logs did not end in its test's time, and the repairs in `TestNewStandbysDoNotHoldUpRepairs` took 2.4 s, where 1.5 s are allowed. Also timing the flights whose frames leave apart gained nothing.

**A lossy zone is another kind.** The case of lost packets in `TestStreamsLeaveASlowOrLossyZone` exceeds its limit of a second on 10 of 100 other seeds, with waits of 1.01 to 1.65 s. None of the hundred had a failover.

## What failed, and wrong guesses

- **Doubt was taken for the reason that a third cost more than one machine.** With 120 stages, witnesses alone left 382 to 425 ms. Rebuilds had gone to idle machines of the lost zone, which cost a second permit.
- **Leaving such a rebuild at once** made streams hop from holder to holder when everything was late: 7,000 frames a second. It is now off while most machines are strained. Waiting for witnesses before each hop sent 8% fewer frames than that, but cost up to 322 ms for a zone, and 2,675 ms for one that only gateways could not reach.
- **Counting the 1.8 s from the first answer of a witness** lost work in 23 runs of 300 on a flapping link. The gateway must have heard others throughout.
- **Asking about every late holder** made that late fleet send 9,300 frames a second. Most had only been polled for another's sake. A question now needs work to take back.
- **Giving a slow witness more time** changed nothing that could be measured.
- **Flights of 16 or 8 KiB from the start,** and a warning after one spread flight, did not help at 1 Mbit/s. Remembering a thin link for a minute helped a little, and would slow the finding of real losses for as long.
- **Shrinking flights by the link's own round trips** held a reader that was 300 ms late to 70 KiB a second. Hence the kernel's figure.
