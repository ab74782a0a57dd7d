# A restored snapshot gave a name back

**Found by** a model tester. The manual had it as an assumption, and [this journal](../members-that-do-not-guess.md) as having no fix.

**How it showed.** A stage froze, and a spare took its name. The lone member was put back to a snapshot from before that. The stage woke, renewed its old heartbeat, and had the name again. The healthy spare became a guest. In the same way, a snapshot granted a name that had first been claimed after it was taken.

**Cause.** Members that resumed from their disks were believed after one lease, whether or not anyone who knew better had reached them. A client noticed an old disk only while its revision was still behind.

**Fix.** The earlier argument was that no member can tell a snapshot from a sound disk. That holds, but a gateway can. Members that resume now write a doubt, which lists the gateways on their disks. A client compares the revision at which they resumed with the last that it had seen. If it has seen more, it ends the incarnation, and holders claim their names again. Otherwise a gateway signs the doubt, which ends when most have signed or are proven to have exited. Until then a new claim gets a guest's name, and a renewal revives no lease that has lapsed. Such a holder goes on as a guest after one lease, with its state.

**Tests.** `TestASnapshotRevivesNoLapsedLease`, `TestASnapshotGrantsNoNameThatItHasForgotten`. `TestARestartOfEverythingNeedsNoCommand` guards the other side.

**Cost.** A renewal after a lapse costs one more read, if it goes over a new connection. If most gateways end with the members, and their folders do not return, new processes are guests for six hours or until `baton free-names --yes`. A lapsed lease with no jury waits one lease after the members resume.

**What went wrong.** My first version read the doubt after every lapse. `TestNobodyHangsUpOnASlowMember` caught that: a slow member would have got a new connection from every holder. A relay now hangs up when the members resume, so an old connection shows that they have not. Reading that code also showed that a member which ran through a revival renewed leases before it had written the doubt.

**What lost, by argument.**

- Asking the jury before trusting a renewal does nothing for a new claim.
- Marking every heartbeat at a restart would cost stages their state whenever their jury had been away too.
- Waiting for every gateway would make guests for six hours after the loss of one machine.

**What cannot be done.** A snapshot that lists no gateway, such as one of a cluster that was shut down, is byte for byte a cluster that restarts. There is nobody to ask, so it is believed until a process that has seen more reaches it. The same holds if most of the gateways that it lists have exited, and their successors started after the restore.
