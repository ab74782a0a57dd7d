# An old disk made epochs go back

**Found by** a model tester (report "reproduced").

**How it showed.** One member was down. The other two granted a name and lost power, and one of them returned from a snapshot. With the member that had been down, it granted a lower epoch in the same incarnation.

**Cause.** A disk passed if no present member objected, even if none of them could have known.

**Fix.** A member notes who serves beside it. With no leader, it resumes only if one of those is present. Otherwise it waits 10 s, and then resumes, but wipes the directory if its folder may be a copy.

**Test.** `TestAnOldDiskWithNoWitnessRepeatsNoEpoch`.

**Cost.** In that case a good disk also waits 10 s.

**What did not work.** A new incarnation whenever some member is missing would break the promise that two of three keep their names. The first version also distrusted a disk whose witness was there with an empty one, so one bad disk of three cost the incarnation. `TestAnOldDiskDoesNotVote` caught that.

A model tester then found that a folder with no notes needed no witness, and that three of five could neither resume nor found. The witnesses now come from the last release's file if need be, and damaged notes count as a damaged disk.

## A disk that no member can tell from a good one

**How it showed.** B is stopped and copied, C freezes, A and B go on, and then B returns from the copy beside C, without A. A lone member needs only the copy. Either granted a lower epoch. When A then came back with the history that was lost, the three never all served again.

**Cause.** The disks hold exactly what they would had B never come back, and there two of three must keep their names. So no rule on their contents can serve both.

**Fix.** Two things lie outside the contents.

- *The time.* Whenever a member resumes with no leader, epochs go on from the wall clock in microseconds. Those that run learn of it from its term. This holds for any old disk.
- *The file.* The notes name their own inode and its time of birth. A copy therefore knows that it is one, and votes only beside a leader or all members.

A member that returns with the history that was lost [joins again](spliced-logs.md).

**Tests.** `restore_test.go`.

**Cost.** After most members have restarted, epochs have 16 digits. A folder that was moved by copying, and starts with no leader and a member missing, waits 10 s and starts a new incarnation.

**What did not work.**

- Asking that the witness saw B until its own end would cost names whenever two members die some seconds apart, and does nothing for a lone member.
- A new incarnation for new claims after every restart breaks the promise that only a wipe changes it, and an outside store cannot order two incarnations. It is used only for earlier releases, which know no lift and would otherwise grant small numbers after large ones. The live page then took such a node for a new cluster, and now goes by the others (`TestANodeOfAnEarlierReleaseDoesNotRenameTheCluster`).
- Raft's term is no sign of a restore: the lost history may have reached the same one.

**What cannot be done.** A volume's snapshot keeps the inode too, so it still votes if its witnesses are gone. To refuse it, two of three [could never resume](../directory-limits.md) (`snapshot-votes-with-no-witness`).

An operator's etcd says nothing when it restarts, so there is no moment at which to lift. Numbers from the clock in every claim would keep epochs apart, but not holders: a claim would also have to wait a lease every time, in case the store had just forgotten one. Nodes that run do notice, at their next renewal. So that assumption stays.
