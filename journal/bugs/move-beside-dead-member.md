# A move that dropped a dead member left no quorum

**Found by** a model tester.

**How it showed.** One of three members was dead. Another moved with its folder, and its new list left the dead one out. It started empty, and both waited for good.

**Cause.** A folder from another address was kept only if the list had every voter, since a copy with a list of its own is meant as another directory.

**Fix.** A majority of the voters is enough.

**Test.** `TestAMemberMovesWithAListThatLeavesOutADeadOne`.

**Cost.** None. If the folder was moved by copying, the dead member is a missing witness, so names are claimed again after 10 s.
