# Members that do not guess

## Problem

A process with a member's name at another address could be a move, an old machine or a replacement for a lost disk. Members told these apart by a minute's silence, by the list with which each had last served, and by a file that remembered a lost seat. A folder could also carry its Raft id to a new address, which left two folders with one vote. Each fix made the next case: `lost-disk-in-a-move-hangs` was caused by one, and `old-machines-form-second-directory` stayed open.

## The rule

A member that cannot show that it belongs and is current stays out, and says which command ends that.

| Fact | What follows |
| --- | --- |
| A seat is a name and an address | A process counts towards a quorum, or as a lost disk, only in its seat |
| A folder has the address at which it was written | Anywhere else it has no vote, and it is not erased until a leader has let the member in |
| The leader has the name at another address | The process records that and waits for `baton member move` |
| A listed member has recorded a seat that the list lacks | Nobody founds a directory before `baton member reset` |
| A folder is a copy | It votes only beside a leader or all members. Before, it wiped the directory after 10 s |

A move is now a removal and a join, so it is in the logs of a majority. No majority of the old folders can lack it, and Raft itself keeps the old machines from serving.

| Option | Why not, or why |
| --- | --- |
| A command to found a directory | A first start must need none, also on Kubernetes |
| A command that removes a seat, after which anyone may join | The old machine could take the seat back first |
| A command that rewrites a folder for a new address | It could be run on a copy, which again makes two folders with one vote |
| Commands over the network | They need the key and an address, and a member that stays out may reach nobody |
| **An order in the data folder, carried out once** | Chosen. It works whether the member runs or not, and a flag that stayed in a unit file would act at every start |

Only the chosen option was built.

## What it gained and cost

The package went from 4,240 lines to 4,017, without tests. `namesakes.go` (144 lines) and `move.go` (86) are gone, and so is what served only releases before 4184008, such as `compare.go` (91). The orders added about 110. Four timers that the supervisor kept became one field of a plan. That is much less than the half that the design hoped for. Most of what is left checks disks, keeps lost histories out of Raft, guards the ports, or founds a directory after lost disks. That last part is now all in `found.go`.

- A move needs one command, and a quorum. Of two members, the old process must still run. A lone member moves by adding a second and removing the first.
- If most members get new addresses at once, they need a reset, and every node claims its name again. They used to keep their names.
- A copy of a folder waits for a missing member, as an empty folder does.

## What has no fix

**A snapshot that no member can tell from a sound disk.** [Two runs](directory-limits.md) leave the same bytes, and one of them is a plain restart. Commit cbe05ba tried the strict rule, in which a member never resumes without a witness. The snapshot of a running member then stayed out. But three tests of restarts with sound disks got no quorum in 40 s, among them two members of three that had stopped in turn. The snapshot of a stopped member voted all the same. So it was taken back, and this is an assumption: whoever puts a volume back to a snapshot resets that member before starting it. If not, no epoch repeats, but later claims may be forgotten.

**Most members start empty, and meet nobody with a record.** That is exactly a first start. It is a second directory if they are the emptied old machines of members that have moved.

**A reset is the operator's word that the missing members are gone.** If most of those return with their folders, they serve the old directory, unless [a member that stayed tells them of the new one](bugs/replaced-members-return.md).

## Leads that this settled

| Lead | Result |
| --- | --- |
| A moving member erased its folder, so a second failure cost the quorum | It keeps the folder until its vote has been removed, and a running member is not removed if the rest would have no quorum. Between the removal and the promotion three members are two, and a failure then still stops them until it ends |
| A loss of power during a removal | The stored voters can be one change behind. A member now resumes if any present list or record gives a quorum, and Raft counts the votes |
| Two processes wait for one seat | Neither gets it without an order. If both are ordered in, the later one keeps it |
| A member moves again before its folder has noted the first move | There is no such state any more |

## What went wrong on the way

- The survey skipped every member with its own name. A process that was to replace the leader therefore saw no leader, and advised a reset.
- One test lost every name in a move of two members, which looked like a fault of the rule. The test bed had taken the old process's name for the new one's, and had wiped the old disk too early. It now compares addresses.

## What can go once an outage of the directory is harmless

These are estimates from reading the code.

| If this is given up | These go | Lines |
| --- | --- | --: |
| The automatic wipe, so that members found a directory only if none has a record | `isStrandedLearner`, `isStrandedByStrays`, `takesForStray`, `feignsQuorum`, `whyStopped`, `mayMostly`, `mayHaveQuorum`, `areAmong`, `mayBeNeededBeside`, `Strays` in a standing, and one arm of `reconsider` | About 90 |
| Ending the smaller of two directories without an order | `outranks`, `findRival`, and half of `chooseLeader` | About 30 |
| Keeping names when most members restart, so that a member with no leader never resumes | `screen.go`, `revive.go`, `witness.go`, `notes.go`, `store.go`, `planRevival`, the lift of epochs and, if a restart always joins, `database.go` | About 800 |

So the automatic wipe is a small part. The weight is in trusting a disk with no leader to ask. Giving that up would also end the assumption about snapshots, but it needs holders that keep their work through a wipe.

## The automatic wipe is gone

Members now found a directory only if none of them remembers one that it has served in. Otherwise they wait for `baton member reset`. `isStrandedLearner`, `isStrandedByStrays`, `takesForStray`, `feignsQuorum`, `whyStopped` and `Strays` went. The package is only about 20 lines shorter, for these reasons.

- **A first start can be interrupted.** One member is always marked as a voter before the other, and a crash in between must need no command. So members still count who may have data, and start again if none has served. A founder now serves only once a quorum has the mark.
- **Resetting each member in turn could break the new directory,** since the first reset already lets the members found it. A member that serves now ignores the order.
- **A member that has a leader and no quorum said nothing.** The wipe had always ended that state. It now names the command.
- **Giving a cluster its first key** changes the members' URLs, and relied on the wipe. Such a folder now counts as having no record.

The other two rows of the table above stay. Without the first, growing from one member could need a command. Without the second, a restart of most members would forget every name, and the names would then be reserved until the gateways had all been heard.
