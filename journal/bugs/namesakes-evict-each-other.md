# Two members of one name evicted each other for ever

**Found by** a model tester (report "directory", and a later find with a copied folder).

**How it showed.** A moved member's old machine came back, or a copy of its folder was started elsewhere. Each had the leader remove the other several times a second, and the next loss took the quorum.

**Cause.** The leader removed any member with the applicant's name.

**Fix.** The leader refuses while that member answers. The applicant also stays out for a minute after it last heard it, and for good if it lists no peer.

**Test.** `TestAMovedMemberKeepsItsPlaceWhenItsOldMachineReturns`.

**Cost.** A move that starts the new process before it stops the old takes a minute longer.

**What did not work.** The refusal alone let the old machine in during the other's next restart.

A model tester found that a member whose address changed to another name for the same socket then answered itself, and stayed out for good. An answer now counts only if the member goes by the address that was asked (`TestAMemberMovesToAnotherNameForItsAddress`).
