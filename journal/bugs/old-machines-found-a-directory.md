# The old machines of moved members passed for lost disks

**Found by** a model tester, in three shapes.

**How it showed.**

- Two of three members had moved, and their old machines started again. Those founded a second directory, and a name had two holders.
- With two members, one such process made a restart of 3 s erase both sound disks.
- A second process with the leader's name took its seat during a restart of 1 s.

**Cause.** A survey goes by names, so any empty process showed that its name's disk was lost. A process also looked for its namesake only when it saw a leader, and it never asks about its own name.

**Fix.** An empty member asks at the address that any voter has for its name. While it stays out for that, it answers no survey. An empty member counts as absent if a voter both knows and lists it elsewhere. Nobody founds beside a member that serves.

**Tests.** `namesakes_test.go`.

**Cost.** If most members are replaced by empty ones at new addresses, no directory forms until the rest have the new list. The log says so.

**What did not work.** At first the old machines stayed out only while someone told them of the seat, and founded as soon as the one member in their list restarted. They now keep the address, and store the voters.

**Not chosen.** Going by the voters' addresses alone would leave such a replacement waiting until every folder was emptied.

**What is left.** Old folders that make a quorum, and start while they reach no member that knows of the move, resume as a second directory. They hold what they would had the members never moved. Empty old machines still found one if they have never heard their namesakes run, and no member that they reach has the new list or [saw them move](old-machines-after-a-full-move.md).
