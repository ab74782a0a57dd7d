# Changing the members, and running out of room

## Changing the members

Nothing removed a voter, and a disk that was written under another list of peers counted as empty. So going from five members to three left five voters, of which the next loss took the quorum. Restarting all with a new list wiped the data.

| Option | Why not, or why |
| --- | --- |
| A command that removes a member | A second source of truth beside `--peers`. Editing the list alone would still do harm |
| Remove a member once most lists leave it out | Cannot tell an old list from a new one, so a newcomer would be refused. Replacing a dead member would then need a restart with no member to spare |
| Number the lists | The operator would have to keep the numbers right |
| **Remove a member that is gone, if any list leaves it out** | Chosen. Removing a dead voter never lowers availability, so it does not matter which list is newer |

A member that is told to stop removes itself first, which takes two members down to one. Each member also stores who the voters are. It asks those as well as its list, and founds no directory while they could have a quorum.

Two faults showed in testing. The leader removed a newcomer that its survey had never asked, in 1 of 12 runs; now only one that was asked and silent counts as gone. And etcd panics on a status call once its own member is removed, so a member that leaves sends its clients away first.

## A full etcd

Compaction is for the whole store, so the first release never compacted a shared one, which then filled up. Compacting it always would take history from users who set their own retention. It is now left alone until half of the quota is used, since a full store is worse for every user.

A trial with etcd 3.4.23 and a quota of 2 MiB showed that it takes nested writes under the NOSPACE alarm. The reaper's writes were nested and the holders' were not, so it ended every lease. With flat writes, the same trial lost none, and the alarm was off after 2 s.

etcd ends its process when a write to disk fails. A member therefore stops etcd while 10 MiB are left, and stays up to tell clients why.
