# A new request takes the memory of a standby that is needed

**Found by** a model developer, with the simulator's runs of long histories.
**Open** for an idle holder, for gateways that admit at the same moment, and for answers that outgrow their estimate.

**How it shows.** A long prompt is admitted at the holder of a long stream's standby, which is dropped. For some seconds a loss would cost that stream 12 s.

**Cause.** Admission counted only running generations, and a standby that is in the engine cannot go back to the store.

**What was fixed.** Holders report their loaded standbys, and one that runs anything refuses what would displace them (`TestABusyHolderRefusesWhatWouldDisplaceAStandby`). That costs refusals when memory is nearly full, until those streams end.

**What failed.** Counting them on an idle holder too refused a large request for as long as the other stream ran, beside an idle replica. Paging a standby out would end the bug, but copies that arrive meanwhile have no place in a paged binding.

**Test.** `TestAnIdleHolderKeepsAStandbyWhenMemoryRunsOut`, which is expected to fail.
