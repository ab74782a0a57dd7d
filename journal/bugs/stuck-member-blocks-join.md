# One stuck member kept others from joining

**Found by** a model tester (report "directory", and a later find with a name that does not resolve).

**How it showed.** A member that was joining looped for ever beside one with a hung disk, took 23 s beside a frozen one, and 30 s if a dead member's name did not resolve.

**Cause.** etcd's join takes the membership from the first member that answers, asks each for its version, and resolves every name.

**Fix.** The member writes an empty log with the ids that the leader gave it, and etcd starts from that as after a restart. It then needs only the leader.

**Test.** `TestAnEmptyMemberJoinsBesideOneThatIsStuck`.

**Cost.** None.

**What did not work.** Refusing to list the members while behind was written first. It leaves the other two waits.
