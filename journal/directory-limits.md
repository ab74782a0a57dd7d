# Why three of the directory's known issues have no fix

Each is a pair of runs that look the same to all who must decide, and that call for different decisions. Members have since stopped moving by copies, which ended the third: see [members-that-do-not-guess.md](members-that-do-not-guess.md).

## A snapshot that no member can tell from a good disk

This is `snapshot-votes-with-no-witness`. A, B and C serve, and B and C then stop at the same moment.

| Run | What follows | What is promised |
| --- | --- | --- |
| 1 | A is lost for good. B and C start again | Two sound disks of three keep the directory and its names |
| 2 | B's volume is snapshotted. B starts, and grants names with A. Both stop, and the snapshot is put back. B and C start | B catches up before it votes |

B and C have the same bytes, inodes and clocks in both, and only A knows more. If they wait for A, run 1 never ends. If they go on, B votes in run 2. A snapshot takes back every counter on the volume, and a member has no other storage.

**What was tried.** A disk with no witness was made to start a new incarnation, as a copy does. The known test then passed, but `TestMembersThatStoppedInTurnKeepTheNames` failed: sound disks lost every name. It would not have caught run 2 either, where C is a witness. So it was taken back.

What can be kept is kept: epochs go on from the clock, nothing is granted for a lease, and a node that sees revisions go back has all holders claim again.

## A wipe after a long outage

This is `late-wipe-costs-whole-lease`. A holder has not reached the directory for more than a lease, and then finds it empty.

| Run | What happened | What is promised |
| --- | --- | --- |
| 1 | The directory was down all that time | Its streams go on, which they can for 30 s |
| 2 | Only the holder was cut off. Its name went to another just before the wipe, and that one is now cut off | A name has one holder, and the other may rely on it for a lease |

The members that knew of the grant are empty. One that kept its disk need not have been in the quorum. So the claim must wait a lease in both runs. Only a shorter lease shortens that, since a lease is how long a holder goes on without the directory.

## Old machines that never heard of a move

This is `old-machines-form-second-directory`. A, B and C stop together, and later start with the same lists.

| Run | What happened in between | What is promised |
| --- | --- | --- |
| 1 | Nothing | They serve again |
| 2 | Their folders were copied to three new machines, which serve | There is one directory |

A copy changes nothing in a folder, and the old lists name no new machine. If the folders were emptied, run 1 is a first start, or the loss of all disks.

**Not chosen.** The new members could call their old addresses for ever. That fails whenever they are down or cut off as the old ones boot, and would end a directory that someone sets up at those addresses on purpose.
