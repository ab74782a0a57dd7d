# Standing in line for a name

A gateway with no `--name` listed the directory, claimed the lowest free name, and on losing tried the next. Gateways that started together all wanted the same one. At full size 84 gateways made 3,570 claims, one after another, which took 29 s of a cold start. In a zone's return only 7 of 28 had names after 30 s. Stages with only `--stage`, as an autoscaler starts them, ran the same code, with 500 for each stage.

| Way | Claims | Why not |
| --- | --- | --- |
| The lowest free name, then the next | 1,821 for 60 gateways | |
| A random name from a window that widens with each loss | 241 for 60 | Still a race, and it leaves gaps |
| A name made from the instance | One each, by argument | Names would never come back. Users were promised the lowest free one, and type `gateway/0`. The live page would miss every gateway that ever restarted, and each would hold a seat in a cell for five minutes. It does nothing for stages, whose numbers are replicas |
| One transaction with a branch for each candidate | One each, by argument | Each branch carries a record, so the bytes grow with the square of the crowd. etcd nests only 128 deep |
| **A line** | 60 for 60, in `TestACrowdInLineGetsTheLowestNamesWithOneClaimEach` | |

A process writes a key for its place, reads the line and the held names, and claims the free name that those ahead of it leave. The claim deletes the place in the same transaction. So at any revision the first in line is due the first free name, the second the next, and nobody's due changes when another claims. Both reads are of keys alone, which etcd 3.7 answers from its index.

**Safety does not rest on it.** A claim has the guards that it had. If a name comes free meanwhile, or a node of the last release takes one out of turn, a claim loses and looks again.

**A process that dies in line** leaves a gap in the names until its place ends. Places are under `closed-line/`, since every reaper, also the last release's, ends keys with the prefix `closed` after the lease in their value. So no new reaping was needed.

**Cost.** One more write and two reads for such a start. The read grows with the names of the kind, at about 50 bytes each, where the listing that it replaces had every record of the fleet. A directory of the user's own has no line unless it implements `Usher`, and races as before.
