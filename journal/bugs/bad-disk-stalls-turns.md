# A bad disk fails streams that take turns in memory

**Found by** a model tester, with a FUSE disk whose reads hang, fail or take 100 ms.

**How it showed.** Four streams took turns on 16 stages, with waits of under a second. Once reads hung they waited 9 to 29 s, and some failed as `stalled`. A rebuild took 1.7 s.

**Cause.** A stage reads a turn back only when its input comes. So each found its bad disk, waited a second and was rebuilt, and only then did the next try its own. None of that counted as progress. With no disk at all, stages that had handed their state back were rebuilt one after another too.

The simulator then showed two more causes, each of waits of 8 to 22 s. The heir of a stream that had been launched again was scheduled as a new prompt, behind every rebuild. And an heir that was already in line as a spare kept a spare's place, which is also behind them.

**Fix.**
- A stage that gives up a read, or whose read was so slow that the later stages' would outlast two rebuilds, sends `LeaveDisk`. The owner passes it on, and each stage gives up what it has on its disk.
- When a stage with no state needs an heir, and the stream is to be launched again after its token anyway, all later stages get theirs at once. These rebuilds count as progress.
- An heir takes the place in line of the stream that waits for it.

**Test.** `TestStagesLeaveTheirBadDisksTogether`.

**Cost.** One new message. One bad disk keeps turns off the sound disks of the same route for a while, and later stages that still had their state are rebuilt once more.

**With no disk.** In 32 runs of `diskless-turns-crawl`, a stream failed as `stalled` in 20 before, and in 1 now. They take 8 to 10 minutes instead of up to 16, so that test now asks for five.

**A deadlock that this uncovered.** A stream gets no memory while rebuilds are ahead of it. An heir that had used up its room, and waited for more, counted among those, so nobody made way. It now counts only for the room that it has. `TestRebuildsThatEndWithAChunkDoNotDisplaceEachOtherForEver` failed without that.

**A wrong guess.** Resting the whole store of every stage made waits of 8 s: chunks that were about to be written kept their memory for those 5 s. Now only new turns stay off the disk.

**What is left** (`bad-disk-slows-turns`). In the tester's case no stream fails now, but the longest wait is still 9 s. With a disk that takes no writes it was 9 s too, since every turn is then a rebuild. With 4 stages, failing reads and rebuilds of 6 s, the four streams waited 19 to 25 s. The worst one began its stages 6 s apart, perhaps behind the rebuilds of the other three. With large logs, the stages before the heir refill theirs, and each of those waits for memory. In 24 simulated runs each of hung, damaging and slow disks, 22 of the 72 had a wait of over 5 s, and the worst was 12 s. With small logs 2 had, and the worst was 6 s. No stream failed. `TestKnownTurnsOnABadDiskWaitBehindLargeLogs` shows it.
