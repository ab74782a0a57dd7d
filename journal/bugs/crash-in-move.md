# `up` never restarted a name whose newcomer crashed in mid-move

**Found by** a model tester of the fixes to `up`. The release did not have it.

**How it showed.** A move's newcomer was killed while the holder drained for it. The holder finished and exited 0, and the name stayed `gone`.

**Cause.** Since `up` stopped retrying failed moves, the crash launched nothing while the holder ran. The holder's clean exit then passed for a drain by hand.

**Fix.** A newcomer's crash marks the name's other processes, and the exit of such a one leaves the name due.

**Test.** `TestAHolderThatLeavesForANewcomerThatCrashedIsReplaced` in `internal/operate/cluster`.

**Cost.** After such a crash, a plain SIGTERM to a holder that stayed is followed by one restart. `baton drain` still ends it for good.

**A later model tester** found that the mark never ended. A holder that had not heard of the move stayed, and `up` restarted it when an operator stopped it long after. The mark now ends once the holder still serves after the newcomer's lease (`TestAHolderThatOutlivedAFailedMoveCanBeStopped`).
