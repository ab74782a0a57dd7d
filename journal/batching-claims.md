# Batching claims, and seating a jury once

At full size 2,000 stages took 12 s to get names. A member let four calls through at a time, and each kept its place until Raft had committed it: about 160 claims a second. Then every stage changed its jury for each of the first gateways, which made 10,000 more writes that passed no gate. Each write that changes a name is also one message to every gateway's watch.

## Claims

A member now takes all claims that are waiting, up to 100, and commits them as one transaction with each nested inside. The next batch forms while that one is in Raft, so a lone claim waits for nothing. Changes of jury have a batcher of their own, which skips the gate as they did.

- **etcd tests all nested guards before it applies anything.** Two claims of one name in one batch would both succeed. So a call waits for the next batch if an earlier one writes a key that it tests or writes.
- **Names in one batch share an epoch's number,** since that is the revision. Epochs are compared only within a name, or with how far a watch has come, and a watch gets a revision whole.
- **The client asks for it** with a header. An error is the whole batch's, so only calls that fail alike may share one. A full store still takes deletes, and releases therefore go alone. A member of the last release ignores the header.
- **A read of single keys** waits for an idle thread as before, but keeps no place during its round trip. Each claim begins with one.
- **A first start** had each client wait out the whole quiet time from its own arrival, and then write that it was over. They now look twice a second, and the reaper, which came first, ends it.

| Way | Why not |
| --- | --- |
| More places at the gate | Raft would share its flushes, but each watcher would still get a message for each claim: 168,000 at full size. Argued |
| Claims over the renewals' relay | A second format for guards and replies, and a wait of up to 80 ms for a lone claim. Argued |

## Juries

A stage still seats the first gateway that reaches it at once, since until then it loses its name with the directory. For the rest it waits until they have stopped coming: twice as long as they have been coming, from 50 to 500 ms. The loss of a juror brings a roll call as soon as before. No rule of the jury changed.

In the simulator, with seven gateways that come 20, 100 or 300 ms apart, a stage changes its jury about twice. One roll call for each arrival made that 3 times at 20 ms, and 5 times at 100 ms. Waiting for the first juror too would make it once, and was not built: it widens a known issue.

**A guest that no directory lists gets no new seat.** It sees no marks, so it would keep a dead holder's name reserved. A guest that the directory does list has a watch, and sits like any gateway. After a power loss those may be all that there are, for six hours.

## What went wrong

- **A first greeting looked like a guest that had got its name,** since an empty identity also has the epoch 0. Every arrival then called the roll, and the count stayed at 5.
- **With 2,000 stages and three members on two shared cores, the directory fell behind** and stages became guests. A third of each gateway's time then went to welcoming them: it sorted all names, and settled its view, for each. It now finds a guest's predecessor by address, and settles once for all that have come.

## Renewals under a flood

`TestAFloodHoldsUpNoRenewal` has failed on busy hosts since this change. Twelve copies ran at once, each on two cores, which is harsher than CI. Each row is six runs.

| The members | Least lease left, median | Runs that lost a lease | Clients served |
| --- | --: | --: | --: |
| As they are | 0.08 s | 3 | 399 to 680 |
| One batch of claims at a time | 0.01 s | 2 | 352 to 607 |
| Reads of single keys keep a place at the gate | 0.44 s | 1 | 133 to 254 |
| That, and no batches, as before | 0.27 s | 1 | 94 to 126 |

So renewals do not seem to wait behind batches. The reads that keep no place let about three times as much of the flood in, and that takes the members' CPU. Giving them a place again would slow a cold start, by an amount that was not measured, so nothing has changed. Alone on a host, three runs left 0.47 to 0.82 s.

**A second look.** Two copies on each pair of cores lose a lease in half of their runs or more. Commits then take 150 to 500 ms, and a renewal waited for the batch before its own, so two renewals could outlast a lease. Batches no longer wait for each other.

| The members | Runs that kept their leases | As they were, at the same time |
| --- | --- | --- |
| The gate shuts while a commit is over 160 ms late (563f6e5d) | 2 of 4 | 1 of 4 |
| It shuts during every commit, for at most half of the time (12777497) | 7 of 16 | 9 of 16 |
| **Up to four commits at once** (kept) | 4 of 8 | 1 of 8 |

That is weak evidence: two of those four runs served next to none of the flood. The fault stays open. Holders whose renewal is slow also dial the other members, which were about 100 more handshakes within 2 s, and those pass no gate.

## Readiness

Until a gateway had approved of it, a stage asked all gateways of its version at each probe: by arithmetic, 168,000 connections for one round at full size. The fleet's harness probes no stage, so no run showed it, but Kubernetes does every 2 s. A stage now asks those that have a link with it, or with none three of each cell.

A stage whose model has no `Settings` still lists all stages three times as it starts, to compare builds. That grows with the square of the fleet, and was not measured.

## A starved member brakes

**A third look** counted each kind of call and each commit at the members, second by second. Under the flood a member gets 100 to 160 ms of CPU a second, and spent all of it. A third went to handshakes. Two things were wrong.

- **An idle thread is no sign of spare CPU.** A throttled member is idle whenever it waits for Raft. The gate then spent the CPU that its next renewals needed.
- **A lease had to outlast two slow answers.** A holder whose renewal is slow asks another member too, but threw that answer away once the first had come. And a relay gave a commit up after 1 s, though an answer helps for 1.6.

Each variant ran as two copies on a pair of cores, with six pairs at once on a shared host.

| The members | Runs that passed |
| --- | --- |
| As they were | 1 of 4 |
| Every answer counts, for up to 1.6 s | 2 of 4 |
| Holders turn to another member only after 700 ms | 1 of 4 |
| The gate is open for a tenth of the time while renewals are late | 1 of 4 |
| It lets one piece of work in for each batch while they are late | 2 of 8 |
| That, and every answer counts (076b5527) | 7 of 8, and then 4 of 12 |
| Those, and the gate stays so for 1.6 s | 18 of 18 |
| Every answer counts, and the gap between pieces grows fourfold with each late batch and then decays (73121587) | 22 of 36 |
| **Every answer counts, and the 1.6 s begin only on a starved member** (kept) | 24 of 24, with 0.22 to 0.88 s of lease left |
| That, without the test of the timer | 11 of 12 |

One quick commit used to reopen the gate, and the whole crowd then poured in. So the brake has to hold.

**Lateness alone is the wrong signal.** Members that are busy with a whole fleet's claims are late too. With the growing gap, one run of `make bench-restart` had gaps of up to 71 ms, and took 12 s where others took 9.4 to 11. A slow disk or a far peer would also have kept the brake on for good. So a member counts as starved only if a commit takes 240 ms while it has had under a third of a core, and its own timer is late. In two runs of `make bench-restart` that never happened.

**The cost.** A starved member takes about 12 handshakes or calls a second, and so does one that has just thawed, for 1.6 s. Operators' calls do not wait for the brake. Handshakes of holders and the accepting of connections still pass no gate, so a member with far less CPU would still lose leases.
