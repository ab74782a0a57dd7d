# A gateway ran its requests on another cluster's stage

**Found by** a model tester.

**How it showed.** Two clusters had the same key. In an outage, a stage of each restarted at the other's address. A third of one cluster's work then ran on the other's stage, also after the directory had returned, and a new stage of its own got none. A gateway that started from the saved view of a cluster that was gone took a new cluster's stages in the same way.

**Cause.** An invitation was for whoever was at the address, and any stage with no lease accepted it.

**Fix.** An invitation says where its sender's directory is. A stage accepts it only if it has the same prefix, and either has an address in common or has seen the same incarnation.

**Test.** `TestAStageIsAGuestOnlyOfItsOwnCluster`.

**Cost.** A stage that restarts in an outage now waits for the directory if its `--directory` shares no address with any gateway's.

**A wrong guess.** I first meant to compare only addresses. But a gateway may reach the members through a proxy of its own, and lose just that. The stage then sees the incarnation.

**What lost, by argument.** The incarnation alone is unknown to a stage that starts in an outage. Dropping a guest once it has a name in another directory comes after it has seen users' prompts.
