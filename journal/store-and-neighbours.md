# The store and its neighbours

The store's file filled a small disk and stopped the directory. On a tmpfs it got stages killed for memory.

| Question | Chosen | Rejected, without being built |
| --- | --- | --- |
| How much to leave | A fifth of the disk, at most 8 GiB, read before writes and every second | A share fixed at the start misses other stages. "No more than it leaves free" leaves 1/17 with 16 stages |
| Giving space back | Punch out free slots after 5 s, or at once when the disk is short | Punching each slot as it is freed makes nearly every write allocate |
| A tmpfs | No file: the store is in memory, within `--memory` | Counting the file as memory is a second account of the same bytes |
| Stages in one cgroup | Each locks a byte of the cgroup's limit file, and counts the locks | `cgroup.procs` cannot tell a stage from a gateway. The cgroup's usage includes the page cache |

Two stages in cgroups of 400 MiB with a store on a tmpfs were killed before. They now completed 1,149 requests in 35 s, and none failed (one run).

Standbys and paged generations that are in use are not discarded. They leave the disk when their generations end.
