# A working disk was taken for hung in a failover

**Found by** a model tester of the core.

**How it showed.** With 300 streams, some standbys on a disk and reads of 1 to 15 ms, one kill cost 5.2 to 8.7 s. No read had failed.

**Cause.** All the standbys' chunks went to the disk as one batch, which was read a chunk at a time and answered only at its end. After 250 ms that looked like a hang. Each binding then compared its wait with its own rebuild, though all shared one engine, and all gave up.

**Fix.** The disk has up to 32 reads at once, and answers each. They count from the oldest that has no answer, so one that hangs stops the rest and is still noticed. Bindings give up only as far as the engine, with the rebuilds that it has already, would serve them sooner. A standby that no stream waits for is given up only if the disk hangs.

**Test.** `TestAKillCostsUnderFiveSecondsWithStandbysOnASlowDisk` in the simulator, and `TestOneHungReadIsNoticedWhileOthersAreAnswered`. With reads of 15 ms the case's longest wait is 1.5 s.

**Cost.** A goroutine for each read. After a real hang, streams wait up to a second before they are computed again.

**What did not work.** The engine's work was first counted from the bindings alone. Heirs come later than the next check, so too many gave up, and 4.7 s became 6.2.

**Still open,** as `slow-disk-delays-failover`. A disk that cannot overlap reads may be too slow even with the engine's help. In the simulator, 40 streams that take 7 s to rebuild wait 4.7 s at 3 ms a chunk, and 5.2 s at 4 ms. Only counting the read as exposure would end that. It needs the disk's speed under load, which a stage does not know before a failover, since until then it only writes.
