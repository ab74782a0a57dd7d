# Reliable sessions under the protocol

**The problem.** Connections break while both ends live. The starting design had each protocol
recover by itself: data from cursors, and control messages "once and in order" by unspecified means.

**Options.**

- *A broken connection is a failure.* Simplest, but a firewall that resets every connection would
  recompute every generation. Rejected on paper.
- *Each message kind recovers itself.* Seven orders and six replies would each need a retry and a
  duplicate rule. Rejected on paper.
- *Number the frames and replay them in the link layer.* Chosen. The frame is built in the buffer
  that keeps it, so it costs no extra copy. The protocols see a stream that works or has ended.

**What fell out of it.** Lease proofs and permits became one mechanism: a deadline translated onto the
peer's clock through its last timestamp. The starting design renewed them by challenge and response;
since an old timestamp stays safe, they ride on any frame and need no round trip. The same timestamps
give each link's peak round trip, which sizes its permit.

In-order delivery makes the binding term unnecessary for safety, since an unbind would always precede the
next permit. It stays because one number ends 300 bindings on a holder that is not reading.

**Renaming.** A move changes a holder's name while its sessions live. A rename frame left a window in
which a replayed frame carried the new name's proof under the old name. Breaking every connection
and greeting again has no such window, and needs no new frame.

**A wrong guess.** Readers pull (subscribe) so that a bind may arrive late at either end. I expected the
session's duplicate check to make overlapping data impossible. A reader that subscribes twice to one
source gets it anyway, and stalled; the simulator found that ([simulator](simulator.md)).

## Resets that cost a failover

In one run of [the promise check](promise-check.md), twelve resets cost ten failovers. I blamed the wait for a sweep before a redial, but the
first redial was already immediate. With real sockets (`ss -K`, 24 resets, 48 streams), one reset cost at most 12 ms, three in a row 79 ms, and none a
failover. The simulator then showed two ways to get one, in 60 resets each:

| Fault | Before | Cause | Now |
| --- | --: | --- | --: |
| Only the listener is told | 56 failovers, 52 handovers | A reader has nothing to write, so it never learns that its connection is dead, and only it can dial | 0 |
| Dials are refused for 30 ms | 1 failover | The second dial waited for a sweep, up to 100 ms of a 120 ms permit | 0 |

- *The owner prods the reader at its first complaint.* It left 7 failovers. And in seed 20159938 a stream stalled for 30 s: the listener gave the session
  up, and the dialer still wrote nothing. Dropped, and never committed.
- *The dialer probes.* Chosen, since it stays within the link layer. It sends a bare header after 600 ms of quiet on a session that has users, and an owner
  also does at its first suspicion. Redials have their own deadline, 10 ms apart at first.

Which of the two the check had met was not established. The probes cost 2 to 5% of the CPU on `churn-1000`.

The check then found a third way, always with `--tls`. A new connection is five round trips and a signature at each end, and a gateway makes
dozens at once. On starved cores that outlasts a permit. A first connection already had two permits, and now every one has,
unless three dials in a row fail. Without that exception (c26d72b), a kill that no transport vouched for cost 267 ms in the simulator, not 142.
With TLS and all on one core, the promise `reset` broke in 3 of 8 runs before, in 0 of 16 at c26d72b, and in 0 of 8 with the exception, though [those runs failed otherwise](promise-check.md#the-sixth-check).
With four cores it held in 8 of 8 before, which is
why it had looked like chance.
