# A cut-off host with only stages was called empty, and its zone drained

**Found by** a model tester.

**How it showed.** Such a host was cut off past its leases. `drain --host` said that nothing ran there, and `drain --zone` exited 0. The stage ran on, and was listed again when the cut healed.

**Cause.** [An earlier fix](drain-misses-paused-host.md) kept only the gateways of a machine that cannot be reached. A lapsed stage has no work, which is all that a cordon claims. A drain also claims that it has ended.

**Fix.** The census keeps such stages too. A cordon does not wait for them. A drain ends what it can reach, and then names them and exits 1.

**Test.** `TestALapsedStageCountsAtItsHostUnlessItHasEnded`. The tester's script passes.

**Cost.** For an hour after any machine has vanished, a drain of its zone needs `--force` to exit 0.
