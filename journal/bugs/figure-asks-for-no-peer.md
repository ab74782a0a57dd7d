# The figure to scale on asked for one replica with no peer

**Found by** a model tester.

**How it showed.** A light load gave 0.02 in three zones, 0.002 on one replica, and 0.59 with two of three gateways idle. After the scale-down, one kill failed a stream.

**Cause.** The room for a zone was only a factor. One machine counted no loss at all. Idle gateways had a part of the spare, and reported 0.

**Fix.** The room for a loss is always at least one replica. Gateways share it by their running work over the last 10 s, so an idle one has none. Any running work counts as half a replica, so the sum is near 1.5 and rounds up to 2.

**Test.** `TestALightLoadNeedsAReplicaAndItsPeer`.

**Cost.** An autoscaler keeps two replicas while anything runs.

**Options that were only reasoned.** Sharing by the work that runs at this instant gives nobody the spare between two requests. Counting light work as nothing, or as a whole replica, puts the sum at a whole number, where the shares' errors would make it flap.
