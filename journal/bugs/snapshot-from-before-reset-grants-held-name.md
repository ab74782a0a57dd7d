# A snapshot from before a reset gave out a name that was held

**Found by** a model tester, who was checking the notes in gateways' folders.

**How it showed.** A lone member lost its disk, and the fleet repaired that and grew. The fleet was then cut off, and the member put back to a snapshot from before the loss. Its gateway restarted with an up-to-date folder, and vouched for the snapshot. A name had two holders, and about 1,500 results of the older were accepted in 5 s.

**Cause.** A gateway's note had only the incarnation that it saw last. It knew nothing against a snapshot of an earlier one.

**Fix.** The note keeps the last 64 incarnations. One that the gateway has seen end counts as having passed every revision, so any copy of it is old.

**Test.** `TestAGatewaysFolderShowsThatASnapshotIsOfAnIncarnationThatHasEnded`.

**Cost.** 34 bytes for each. An operator who goes back to an earlier incarnation on purpose has every name claimed again, as after any old copy.

**Not chosen.** A gateway could also count as ended whatever other incarnations its folder names. But two clusters may share a folder, and each would then reset the other at its next restart.
