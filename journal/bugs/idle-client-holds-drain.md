# A client that had caught up held a drain for a minute (partly open)

**How it showed.** A model tester paused a client early in a drain. It read all and kept its connection, and the command ended 60 s later.

**Cause.** One look that found unsent bytes marked a client as behind for good.

**Fix.** A client is judged only once its generation has ended. Clearing the mark whenever nothing is unsent was considered, but a load balancer reads in bursts, and would be let go with much in hand.

**Test.** `TestAClientIsNotBehindWhileItMayCatchUp`.

**Still open.** A client that is behind at the end, and never closes, still takes the minute: it looks just like a load balancer that is passing the reply on. A shorter wait would cut such replies. `TestKnownAClientThatLaggedHoldsADrainAfterItHasReadAll` shows it.
