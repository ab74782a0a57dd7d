# Routine work on an operator's etcd

## One process makes room

Every process whose claim had waited 6 s on a full store compacted and defragmented it, and each defragmentation blocks a member. With 30 waiting clients and a store full of other users' keys, a test counted 60 in 13 s. It now counts at most one.

A full store takes no put and grants no lease, so it can hold no lock.

| Option | Why not, or why |
| --- | --- |
| Only the reaper on duty | There may be none, and a full store lets none go on duty |
| Longer random waits | They bound nothing among thousands of stages, and delay the only process of a small cluster |
| Whoever deletes the `pulse` key | It works once, and not in a store that baton has never used |
| **Whoever compacts to a given revision first** | Chosen. A full store's revision stands still, and etcd refuses a second compaction to it |

There are three such tickets, for rounds that start after 0, 15 and 45 s, so a winner that dies is replaced. A file is also defragmented only if a tenth of it is free pages, or once before it is reported as full of keys. That second rule is what makes it rare. The two were not measured apart.

**Cost.** After a try that did not help, the next comes in 15 s, not 5.

**What is left.** If the operator has compacted to the last revision, there are no tickets. If other users keep deleting keys, there are always new ones. Processes that look before the first has finished then each defragment once. A test first demanded one there too, and passed by luck until a busy machine gave two. The first of these is now fixed: a process raises the NOSPACE alarm once more, for a made-up member, and goes on only if it sees no rival's. Turning the real alarm off would be no ticket, since the next write raises it again, and creating a role would touch the operator's authentication. The second case remains.

## A learner

etcd 3.7 refuses to defragment a learner with `FailedPrecondition`, where earlier versions said `Unavailable`. That ended the rescue before the alarm was cleared. Learners are now skipped. One whose own file is over its quota raises the alarm again, and only its operator can shrink that.

## The authority

`--etcd-ca` was read once, so a change of authority cut off every node. It is now read for each connection, as the client's certificate always was.

The usual way is to turn off Go's check and make one's own in `VerifyConnection`. But the name that this is given is empty when the address is an IP address, so the host would go unchecked. Each handshake therefore gets fresh settings, and Go checks as before. A file that is empty for a moment leaves the last contents in force.
