# An old machine still took the seat of a member that booted later

**Found by** a model tester, in two shapes. In each, the moved member booted 3 s late, erased its disk and stayed out. No name had two holders.

| Shape | Cause | Fix | Test |
| --- | --- | --- | --- |
| The old machine stayed up through an outage of over a minute | Its minute ran from the first leader that it ever met | Only time beside a leader counts, since the namesake was last heard | `TestANamesakeIsMissedOnlyBesideALeaderAndSinceItWasHeard` |
| The directory had been wiped since the move | Only a member of the same cluster could tell a folder that it was left behind | So can any leader that has its name at another address | `TestAFolderFromBeforeAWipeTakesNoSeatFromAMovedMember` |

Starting the minute again at each election was rejected: frequent elections would keep a member out for good.

**Cost.** A member that moves back onto its folder from before a wipe waits a minute, unless the folder is emptied.
