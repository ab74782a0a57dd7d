# A working disk was taken for hung in a failover

**Found by** a model tester of the core.

**How it showed.** With 300 streams, some standbys on a disk and reads of 1 to 15 ms, one kill cost 5.2 to 8.7 s. No read had failed.

**Cause.** All the standbys' chunks went to the disk as one batch, which was read a chunk at a time and answered only at its end. After 250 ms that looked like a hang. Each binding then compared its wait with its own rebuild, though all shared one engine, and all gave up.

**Fix.** The disk has up to 32 reads at once, and answers each. They count from the oldest that has no answer, so one that hangs stops the rest and is still noticed. Bindings give up only as far as the engine, with the rebuilds that it has already, would serve them sooner. A standby that no stream waits for is given up only if the disk hangs.

**Test.** `TestAKillCostsUnderFiveSecondsWithStandbysOnASlowDisk` in the simulator, and `TestOneHungReadIsNoticedWhileOthersAreAnswered`. With reads of 15 ms the case's longest wait is 1.5 s.

**Cost.** A goroutine for each read. After a real hang, streams wait up to a second before they are computed again.

**What did not work.** The engine's work was first counted from the bindings alone. Heirs come later than the next check, so too many gave up, and 4.7 s became 6.2.

## A disk that is slower than the engine

**How it showed.** In the simulator, 40 streams that take 7 s to rebuild waited 7.7 s for a disk that reads a chunk in 15 ms, though memory had room for all their standbys. Seed 353 of the long histories waited 5.1 s for imports that its engine had never timed.

**Fix.** Standbys that a peer would need over 2 s to rebuild are kept in its engine, while a quarter of its memory stays free. They go back to the disk if the memory is needed. Imports with a fixed cost also never grew beyond one chunk, since a smaller one was to show that cost, and none is smaller.

**Tests.** `TestAKillCostsUnderFiveSecondsWithStandbysOnADiskThatIsSlowerThanTheEngine` and `TestImportsWithAFixedCostGrowBeyondAChunk`.

**Cost.** Such standbys take memory and imports, and admission counts them at a busy holder.

**A wrong guess.** Seed 353 was first put down to that fixed cost, which its engine does not have.

## Standbys stayed on the disk when the memory was back

One moment of full memory sent standbys to the disk for the rest of their streams, while their owners took them for loaded. A kill 5 s later cost 7.5 s. Their holder now loads them again, at the pace of any background load, while a quarter of its memory stays free (`TestStandbysLeaveTheDiskOnceThereIsRoom`). That costs their reads and imports.

**Still open,** as `slow-disk-delays-failover`, for standbys that memory has no room for. Counting their reads as exposure needs the disk's speed in a failover. A stage cannot measure that beforehand: a read of what it has just written comes from the kernel's cache, and the disk may turn slow only later. Never relying on a disk would halve what a stage can run.

## Lending idle memory, which was taken back

Commit 4bf3252b lets a stored standby into the engine whenever it fits. Its chunks stay on the disk, so it makes way at once and before anything else, and admission counts its memory as free. The test's standby then failed over in time. Random runs passed with every stored standby asking for such a loan.

But seeds 2 and 129 of `overfilled`, which two tests have, then waited 5.3 and 5.1 s. Of seeds 0 to 399, 11 were late with or without it. Lending nothing to a preempted stream's standby left both late. So did lending nothing for a minute after any preemption. Neither was traced. The loans should be tried again once [those waits](preempted-stream-waits.md) have slack. A standby that does not fit would still wait for its disk.
