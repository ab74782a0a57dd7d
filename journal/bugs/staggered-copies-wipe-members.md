# Members that started from backups taken in turn deleted them

**Found by** a model tester.

**How it showed.** Each member was stopped, copied and started in turn. Later all three started from their copies. Two deleted their data, and the third had no quorum.

**Cause.** A member gives its data up if another has seen its log get further. The last copy had seen that of both others.

**Fix.** One copy's word counts nothing against another, until it has served. Copies still resume only when all members are there, and [in doubt](snapshot-gives-name-back.md).

**Test.** `TestMembersServeFromCopiesThatWereTakenInTurn`.

**Cost.** The two older copies can outvote the newest, so the directory may go back to the time of the second backup.

**What lost, by argument.** Always going on from the newest copy needs a cluster of one, which the others then join. That is a second way to found a directory.
