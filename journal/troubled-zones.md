# Zones that slow down, flap or fail in turn

[Witnesses](witnesses.md) made one clean loss of a zone cheap. This entry is about the other ways in which a zone fails. The simulator gained slow networks and engines for whole machines, faults that repeat in one zone or go round all of them, and `make sim MODE='troubled zones'`.

All figures are simulated, and none of this has had a timed run on real processes. Unless stated, the fleet has nine one-core machines and 240 streams, and each cell has two seeds. Times are in ms.

## What it gained

| Fault | Figure | Before (dbb451e) | After |
| --- | --- | --- | --- |
| One of two zones has 10% of its CPU | First token, p99 | 2,535; 4,272 | 613; 556 |
| A zone's engines are 20 times slower | First token, p99 | 7,752; 2,369 | 597; 557 |
| A zone's packets are 50 ms late | Extra wait after 4 s, p99 | 209; 119 | 16; 14 |
| They are 200 ms late | Worst extra wait | 5,112; 4,981 | 328; 303 |
| A zone loses 10% of its packets | Extra wait after 4 s, p99 | 201; 201 | 18; 15 |
| A zone freezes for 1 s, nine times | Failovers | 1,024; 845 | 361; 314 |
| Every 2 s, the next zone is cut off for 1 s | Worst extra wait | 8,651; 28,836 | 360; 950 |
| All machines but the gateway's freeze, with a lease of 20 s | Worst extra wait | The lease | 1,802 |
| A freeze 7 s after lost packets | Worst extra wait | 1,840 | 277 |

Zones that are cut off in turn cost 352 to 377 ms on six of eight seeds, and 950 and 1,278 on the others.

## Each change

**A slow machine is left if others are measurably better, and have room.** That replaces the limit of a third. Machines that share its trouble and its zone do not count against it. Only machines that were heard within a permit are compared, because reports that were half a second old made a starved fleet look healthy. The mean wait for a core was too noisy for that, so reports now have the share of time spent waiting. With every machine starved, that took one seed's needless handovers from 62 to none.

**Held-up heartbeats mark a network as slow.** A heartbeat counts if a packet was lost before it, or the kernel's round trip has grown by half a permit. That made three rules needless: blame by the share of stalled links, 15 s of patience after lost packets, and 15 s of strain after one. Each was removed in turn, and 360 runs with 0.3 to 15% loss had false failovers in one or two each time. Without the remaining 1.7 s of patience they had them in 12, so that stays. Behind a proxy, or on other systems than Linux, the kernel shows no loss, and a machine is now blamed only if most of its links are dead.

**An engine is also judged by its time for a position.** The scheduler gives a slow engine smaller calls, so the rule about long calls often missed it. This alone gave the table's second row.

**A probation doubles** with each failure, up to 48 s. Idle holders of such machines are polled, so a further stall costs no stream. A long probation ends if the others have failed lately too, or the gateway refuses requests.

**The links of a machine that has just returned get 700 ms.** It used to be blamed for them at once, since TCP had yet to try them again. For 3 s it then got no copies, so the next zone's loss found none, and the rebuilds never ended. Without this rule, four of eight seeds wait 10 to 22 s.

**A gateway waits for no lease.** One that hears only its own machine gives the others up after 1.8 s, as it did among two machines. A cut of its own looks the same, except that its lease runs down, and then it waits. With a lease of over about 4 s that sign comes too late, and such a cut redoes steps after 1.8 s, where 4184008 waited 3.1. One that misses a whole stage asks other gateways after 1.5 s, in place of waiting two leases.

**A gateway that hears no other machine keeps trying new connections,** one at a time, and renews the rest when one works. This came from a real run in which two streams waited 6.6 s while their own gateway's link flapped. Four simulated cuts of 1.3 s with gaps of 200 ms cost 3.2 to 6.0 s with new connections under the old budget, and now cost 1.3. In the real run the gateway also lost its lease twice, and these connections do nothing for that. Its stages had freed the streams' state meanwhile, which the trace called a lack of room.

**A long permit is not waited for twice.** Each loss scatters streams, so more gateways use each survivor, and permits grow to save heartbeats. In `rolling-losses` they grew from 120 to 256 ms, and the time to give a machine up from 200 to 417. A poll now gets half of such a permit, and that replay's worst wait fell from 436 ms to 362. With 32 stages to a core, a power loss costs 294 ms in place of 420.

**A witness whose own answer is late is asked again.** When every frame is suddenly up to 1.2 s late, 180 stages lost their work 8 to 19 times in 10 s, where it was 10 to 27. In 4184008 it was 2 to 13, so this is only partly mended.

## What failed

- **Leaving any number of machines, if the rest have room** (3885cac). With six of nine starved and no zones, first tokens took 0.5 to 0.7 s in place of 6 to 7. But with eight starved, work was herded to the ninth and back in 3,000 handovers, and throttling all nine tripled the wait for first tokens. So a majority outside the zone is still needed.
- **Probation alone made zones that fail in turn far worse.** With one of two zones left, copies stayed beside their holders, and a loss cost 6 to 11 s. Copies may now go to slow holders. They then all went to the first one, which still cost 1.3 to 1.9 s.
- **Sending clients away only on another gateway's word** kept them for 30 s at a gateway that was cut off from a single replica. Hearing no other machine for 4 s now counts too.
- **Checking for free cores after the move** called the work back, since the move itself was using them.
- **Judging a stall on probation by the holder's own permit** missed the second stall, because the first had lengthened the permit.

## What is left

- Six starved machines of nine, with no zones, are left only in part. That is `starved-majority-keeps-work`.
- Throttling every machine, or losing 5% of all packets, still causes up to about 230 needless handovers. They redo no step. That is `throttled-fleet-moves-work`: a holder sees stopped time only through its timers, so equal machines report unequal shares. Waking often after any stall, and not only once it counts as stopped, took the mean of 12 seeds from 247 to 106. Also remembering for 3 s which machines were stopped gave 59, but is one more rule, and was left out.
- If every machine's packets are 400 ms late each way, links between stages are taken for dead, and 60 to 100 stages of streams fail over. At 200 ms none does. That and the sudden lag are `slow-network-redoes-steps`. In both, the timeouts had stretched to 2 or 3 s, and the silence was longer still.
- `health` lost three constants and gained two, but grew by about 200 lines.
