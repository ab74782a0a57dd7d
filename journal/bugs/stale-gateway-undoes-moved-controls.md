# At new addresses, a stale gateway undid later cordons and shares

**Found by** a model tester.

**How it showed.** A gateway was off while cordons and shares changed. The directory then started again at new addresses, and that gateway came back first. Its old settings stayed for good, though another gateway had the new ones on its disk.

**Cause.** Controls from other addresses counted only if the directory was empty, or had begun later. Anything else was taken for another cluster's.

**Fix.** Two values that have a serial in common are of one cluster, and are joined as usual.

**Test.** `TestAStaleGatewayAtNewAddressesUndoesNothing`. The tester's script passes.

**Cost.** None. A value remembers 64 serials, so one that is further behind is still not known as kin.
