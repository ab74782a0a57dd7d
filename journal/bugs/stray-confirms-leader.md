# A member with a lost history confirmed a leader

`TestALostHistoryAndALostDiskStartANewDirectory` failed once on a busy host. The member with the empty disk logged only a timeout, and never the command that ends its wait.

Of three members, A has a history that the others have lost, B loses its disk, and C leads. Usually C misses B and steps down before A wakes. It can commit nothing in a later term, so it confirms no read, and B sees that there is no quorum. This time A woke first and answered C's heartbeats. Raft confirms reads by those, so C seemed to have a quorum, though A acknowledges none of its entries. B then asked to be admitted, for ever.

The leader already knew that A had strayed. It now keeps such a member's answers from confirming a read. A new test wakes A at once: it failed 2 of 16 runs before the change, and none of 16 after.
