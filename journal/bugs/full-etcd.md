# A full etcd was never rescued, or let a spare evict a healthy holder

**Found by** a model tester (report "directory").

**How it showed.** A gateway that started during a NOSPACE alarm waited for ever. A process that waited for a held name took it during an alarm. Apart from that, a change of roles in etcd could end a stage that was claiming.

**Cause.** Only a watch made room, and it starts after the claim. The spare took an empty transaction as proof that holders could write, and a full etcd takes those. "Revision of auth store is old" has the code of a final refusal.

**Fix.** A claim that has waited 6 s makes room itself. The spare's proof is a real write, to the new key `probe`. That one error is tried again.

**Test.** `TestAClaimMakesRoomIfNobodyElseDoes`, `TestAFullStoreLetsNoRivalEvictAHolder`, `TestAClaimOutlastsAChangeOfRoles`.

**Cost.** One more revision every 400 ms for each process that waits for a name.

**It came back** when a gateway began to watch before it claims. A full etcd 3.4 refuses the watch's first listing, so the claim was never made. The test above did not show it, since it claims directly. A watch now makes room too, until it has a listing: `TestAWatchMakesRoomIfNobodyElseDoes`.
