# A restored snapshot gave a name back

**Found by** a model tester. The manual had it as an assumption, and [this journal](../members-that-do-not-guess.md) as having no fix.

**How it showed.** A stage froze, and a spare took its name. The lone member was put back to a snapshot from before that. The stage woke, renewed its old heartbeat, and had the name again. The healthy spare became a guest. In the same way, a snapshot granted a name that had first been claimed after it was taken.

**Cause.** Members that resumed from their disks were believed after one lease, whether or not anyone who knew better had reached them. A client noticed an old disk only while its revision was still behind.

**Fix.** The earlier argument was that no member can tell a snapshot from a sound disk. That holds, but a gateway can. Members that resume now write a doubt, which lists the gateways on their disks. A client compares the revision at which they resumed with the last that it had seen. If it has seen more, it ends the incarnation, and holders claim their names again. Otherwise a gateway signs the doubt, which ends when half have signed or are proven to have exited. Until then a new claim gets a guest's name, and a renewal revives no lease that has lapsed. Such a holder goes on as a guest after one lease, with its state.

**Tests.** `TestASnapshotRevivesNoLapsedLease`, `TestASnapshotGrantsNoNameThatItHasForgotten`. `TestARestartOfEverythingNeedsNoCommand` guards the other side.

**Cost.** A renewal after a lapse costs one more read, if it goes over a new connection. If most gateways end with the members, and their folders do not return, new processes are guests for six hours or until `baton free-names --yes`. A lapsed lease with no jury waits one lease after the members resume.

**What went wrong.** My first version read the doubt after every lapse. `TestNobodyHangsUpOnASlowMember` caught that: a slow member would have got a new connection from every holder. A relay now hangs up when the members resume, so an old connection shows that they have not. Reading that code also showed that a member which ran through a revival renewed leases before it had written the doubt.

**What lost, by argument.**

- Asking the jury before trusting a renewal does nothing for a new claim.
- Marking every heartbeat at a restart would cost stages their state whenever their jury had been away too.
- Waiting for every gateway would make guests for six hours after the loss of one machine.

## Snapshots whose gateways no longer run

At first a snapshot was believed if it listed no gateway, or if most of those had exited. The argument was that nobody is left to ask. It overlooked the gateways' disks, which a restore of the members leaves alone.

- A gateway writes the last revision that it has seen into its lock file, twice a second. It leaves out those that it sees during a doubt. A gateway that meets a doubt reads all files in its folder, and ends the incarnation if one has got as far as the doubt's own revision.
- Members write a doubt even if they list no gateway. The first gateway to arrive ends it, once it has read its folder. So a stage alone gets no name from a snapshot.

`TestAGatewaysFolderShowsThatASnapshotIsOld` has both shapes. The cost is a write of 33 bytes with no flush, and one more key in a watch's probe. After a restart of everything, stages are guests until the first gateway has started. After a restore with no gateway running, they are guests for six hours or until `baton free-names`, as after a reset.

## What is left

A snapshot is believed if the gateways that answer for it know no more than it does. That takes new or equally old folders, and a fleet that is cut off from the members. `TestKnownASnapshotWithNoGatewayGrantsAHeldName` shows it.

Every disk and process on that side is then byte for byte as in a plain restart, and no message crosses the cut. So it acts alike in both. Three things are promised, and it can have two: a restarted cluster gets its names with no command, a fleet that is cut off keeps its names for six hours, and a name has one holder. These were tried against that, by argument:

| Option | Why it lost |
| --- | --- |
| Give only guests' names for six hours after every restart of the members | It closes the gap, but each restart of a lone member then needs `baton free-names` |
| Do that only if no gateway's folder knows the cluster | Pods lose their folders, so every ordered restart on Kubernetes needs the command. Folders that are restored too still pass |
| Have a fleet that is cut off take guests' names after seconds, and wait that long | It closes the gap only in name, since the same processes go on. Every outage then ends all epochs, and nodes of the last release do not obey |
| Go by the snapshot's age | A cluster that was switched off is as old |
| Keep a counter on the member's machine, outside its volume | A pod has no such place, and a machine's snapshot includes it |
