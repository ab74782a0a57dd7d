# A spare that was cut off from the directory in `Restore` lost the state

**Found by** a model tester, who was checking the fixes of moves. The last release had it too.

**How it showed.** Only the spare's path to the directory stalled, for 4 s. `Move` succeeded, `Serve` failed, and the next spare started empty.

**Cause.** The spare acknowledged the state on a lease that it could no longer renew.

**Fix.** It first hears from the directory that it still holds the name. Until then the state stays on offer.

**Test.** `TestASpareThatLosesTheDirectoryInRestoreLeavesTheStateOnOffer`.

**Cost.** One lookup for each move.

**What is left.** A cut that begins after that lookup still ends the lease, and a holder that loses its lease loses its state. Claiming the name again with the state was not tried: another process may have served from nothing by then.
