# A waiting move blocked the next

**How it showed.** A model tester left a move waiting on a cordoned host. A second, to a good host, never began.

**Cause.** Moves take turns at one temporary name, and the first held it for as long as it waited.

**Fix.** The later move tells the earlier, which fails if it has been unusable for 3 s. It cannot wait without the name, since gateways judge only processes that have one. Nor does it queue again, or lifting the cordon would undo the later move.

**Test.** `TestAWaitingMoveGivesWayToALaterOne`.

**Cost.** A queued move asks once a second.
