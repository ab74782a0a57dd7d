# Stages dropped their results to become guests

An outside record killed all three gateways while the directory was away, and started them again. Stages that were neither paused nor killed ran steps of 14 requests twice.

A restarted gateway is in nobody's jury, so every stage's lease lapsed. A stage could serve again only as a guest, and a guest was a new instance. That dropped the results which it kept for resumes. If one gateway survived it was worse: stages waited for its work to end, it waited for their leases, and its streams failed after 29 s.

## The fix

A stage that has not paused now takes a guest's name as the same instance, with its links and its state. It gives its old lease up, and claims the name again when the directory returns.

No rule about a real name changed. Permits guard steps, and no gateway takes a lease's end for the end of a permit. The stage proves only the guest's name, which nobody else can have. A result that it computed under the old name is accepted under the new one, as after a wipe. A stage that has paused past its lease still starts anew.

| Option | Why it lost |
| --- | --- |
| A new instance that keeps the results | [It was tried](a-stall-ended-every-lease.md), and spared every step in only 15 of 18 runs |
| A restarted gateway takes its predecessor's seats | Each acknowledgement would have to reach its disk first. This was argued, and not built |

Three smaller rules came with it, and each has a mutant.

- **Stages join a guest together.** Invitations go out eight at a time, so the first of 60 stages got the work of the rest, and 4 or 5 steps ran again. A link with a gateway that is a guest now counts as an invitation.
- **A gateway follows a holder to its guest's name,** which it learns from the greeting. Otherwise the release of the old name would take the holder's work.
- **The old record does not end the visit.** A directory that returns still lists it, and the first version took that for the guest's new name. Steps then ran again in nearly every run in which all gateways had restarted.

An invited stage no longer gives its jury one lease to answer, and invitations no longer list the jurors that have exited. Both only put off the loss of state.

## Measured

In the simulator, with six streams and no directory. Each cell covers 18 runs: 1, 3 and 8 replicas, restarts after 0.2, 4 and 15 s, and two seeds. Waits count from the restart, of which a gateway spends 2 s on the directory.

| Gateways that restart | Before | After |
| --- | --- | --- |
| The only one | 6 steps again, 2.4 to 3.6 s | None, 2.2 to 2.4 s |
| All three | 6 steps again, 4.7 to 6.1 s | None, 2.0 to 2.3 s |
| Two of three | All streams fail | None fails, no step again, 0.4 to 2.3 s |

No step ran again in 720 more runs, in most of which the directory returned in mid-stream: whole, wiped or empty. Of 3,000 seeds with `MODE=juries`, 116 reached the new path.

## A process that drains

It never became a guest, since it was about to leave. But it needs a lease to finish its work. A gateway that was drained just after a pause failed its streams after 29 s, and a stage that drained with no jury had steps run again. One that has work may now become a guest.

## Two gaps in finding guests

- A gateway's saved view had only the stages that were listed. It now also has the last address of each name that is vacant, so a restarted gateway invites whoever is there.
- A resume goes to the cell of its cursor's holders, but other cells know no guests. It now falls back on the cell of its last gateway. That leaves a cell whose gateways are all guests too.

## A review

A script cut three stages and a restarted gateway off, while the directory gave the stages' names to successors. One stage paused for 0.1, 0.7 or 3 s, at each point of a turn and at 13 times. The checker passed all 351 runs, and in 267 that stage became a guest with its state. `TestGuestsThatKeptTheirStateMeetTheirSuccessors` draws 36 such runs.
