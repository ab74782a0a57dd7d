# Leases that a jury extends

## Problem

Two seconds after the directory lost its quorum, every stream stopped, and after 29 s all failed. A cut between some machines and the directory cost them their state, and so did a wipe. No token passes through the directory, but every frame needs a lease, and only the directory could give one.

## The design

A holder whose renewal is late asks up to five gateways, its jury, to extend its lease. The directory frees a name only when those can no longer do that. Proofs, permits and seals did not change. `internal/jury/jury.go` lists the eight rules, and `internal/verify/jurymodel` explores every state of a small model of them.

| Option | Why it lost |
| --- | --- |
| A long lease | A dead holder keeps its name for as long |
| Going on under a private name | The old holder's replies are accepted after the next epoch |
| One roll of all gateways | It needs agreement on the roll |
| Putting records back under their old epochs after a wipe | It is safe only in the quiet time, which a large or distant fleet misses |

These were argued, and not built.

## What changed on the way from the design

- **A directory that knows that it has forgotten is closed.** The first design kept it quiet for 30 s, after which a name could have two holders. Now a wipe is like a mark on the whole old incarnation, with every gateway as a juror. Each gateway names those that it knew, and reports when its own old vouchers have run out. A member knows of a loss from a file that outlasts a reset.
- **A holder that has lost its jury waits with its state.** The first design had it start anew, which would have made some outages cost more than before.
- **A second claim takes only a free name.** It was to replace an older record too. A restore that is noticed erases all records anyway.
- **A guest claims its name from the directory.** If a whole site ends at once, the jurors end with the holders, and nobody can tell that from a cut. A file lock answers for them if a gateway's folder returns. Otherwise the next process serves under a name such as `fake/r0/s1/guest-f612bb319029`, and takes the real one when it can.
- **A marked name counts as gone** for listings and look-ups, as it did when the reaper deleted it. Only a gateway's own view keeps it, for as long as the holder proves its lease.
- **A mark leaves a heartbeat that nobody renews, with a lease of six hours.** So the ordinary reaper ends it. A heartbeat with a jury starts with that length too, so a reaper of 4184008 is safe, and the layout keeps its version.

## What it gained and cost

The longest wait of any stream in the simulator, with three gateways, in the worst of four seeds:

| Fault | With the directory | Without |
| --- | --: | --: |
| A stage is killed | 63 ms | 67 ms |
| Its machine loses power | 233 ms | 239 ms |
| It freezes for 3 s | 234 ms | 239 ms |
| It drains | 48 ms | 43 ms |

With real processes, 24 stages and five gateways served 20 streams for ten minutes with no member running. Meanwhile 18 stages were killed, frozen or drained, one gateway was killed and one drained. All 402,357 tokens were right, no request failed, the worst extra wait was 357 ms, and the audit was clean.

With 64 stages and 700 streams, a cut from the directory cost 34 to 42 ms on three seeds, the loss of its quorum 23 to 26, and its return 79 to 106. With no quorum, a machine's drain cost 39 to 145 ms, and the next one's death 126 to 158. A third machine's freeze cost 439 to 577, against a goal of 400. The simulator gave 432 to 520 for that, and 369 to 533 with the directory up. Leaving dead holders out of the standbys' budget gained nothing.

A restart of all gateways after 5 s took 455 ms until the first was ready, against 193 ms for 4184008, since a claim gives jurors 200 ms before it takes a guest's name. A whole cluster took 4.7 s, or 5.6 s with no folders, against 5.0 s. Each is one run on a busy host.

## What went, and what could not

The policy for stages that are losing their lease went, with its two fields in each report. So did the allowance for elections in admission, and the exemption that let a holder pass a quiet time.

Two things that the design meant to delete are still there. The reaper still spares a fleet of which it hears nothing, since a blackout of the whole network takes the juries too, and must not cost every stage its state. A gateway with no lease still asks whether its stages have one, since it would otherwise send its clients away when the whole fleet pauses.

## What went wrong

- **A stage with no lease was never given up.** It still acknowledged frames, so it did not count as silent. The directory had always ended that, by removing it. With no directory its streams failed after 30 s. Frames with no lease now count as silence, and the wait is 1.9 s.
- **Choosing jurors made a slow network slower.** A holder that got no answer dialed the juror, and asked every gateway eight times. With 1.2 s of delay, the fleet sent 10,570 frames a second in place of 3,430. A roll call now asks each juror once, and others only if some have answered.
- **The first seeded runs passed with no jury at all,** because a greeting dropped the juror's id. Seeds must now reach a lease that runs on its jury, a mark that is cleared, and a guest.
- **A hundred random runs missed two mutants of the majorities.** A script now tries all 243 ways to put a holder, a rival and three jurors on three sides.
- **Asking only once lost whole juries.** After a wipe every session greets again, which dropped the roll call's one frame, and stages had no jury for 10 s. A new connection now repeats the ask.
- **Eight scripts of other mechanisms failed,** because the new frames changed what each seed does. Seven of them also failed on other seeds with no jury, one on 9 of 12.
