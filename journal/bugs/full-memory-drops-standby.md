# A new request took the memory of a standby that was needed

**Found by** a model developer, with the simulator's runs of long histories.

**How it showed.** A long prompt was admitted at the holder of a long stream's standby, or answers outgrew their estimate. The standby was dropped, and a loss would have cost its stream 12 s.

**Cause.** Admission counted only running generations, and a standby that was in the engine could not go back to the store.

**Fix.** It now can. It is saved while copies go on arriving, and the chunk that has some of both is joined at the end. A stream waits up to a second for that memory, and a new prompt 10 s. A holder that runs anything refuses what would displace its loaded standbys. So does an idle one with no disk, if they would take over 2.5 s to rebuild.

**Tests.** Those in `unload_test.go`, and `TestABusyHolderRefusesWhatWouldDisplaceAStandby`.

**Cost.** Those waits, and refusals when memory is nearly full. With no disk, a large request can be refused beside an idle replica for as long as a long stream runs.

## A resume displaced a standby beside an empty replica

A resume is never refused, and its route went by load alone. With three replicas and no disks, it took the memory of a standby in three runs of four, and a loss would have cost 8.5 s. It now goes where it displaces nothing, if there is such a holder (`TestAResumeGoesWhereItDisplacesNoStandby`). That may be a busier one.

**Still open,** as `full-memory-drops-standby`, where no disk takes the standby and the work that needs its memory cannot be refused: a resume, an heir, or a request that another gateway has accepted at the same moment. One of the two states must then go, and keeping the standby would stop an accepted stream for the sake of a loss that may never come. In the test, two streams and one standby need 74 MB on two machines of 40, and keeping the half that fits would still leave 6 s to compute.

No order of eviction ends it, since every byte there is a running stream's or that standby's. The resume could wait for the first stream's end, but then breaks the 5 s itself with no fault at all.
