# A client that had caught up held a drain for a minute (partly open)

**How it showed.** A model tester paused a client early in a drain. It read all and kept its connection, and the command ended 60 s later.

**Cause.** One look that found unsent bytes marked a client as behind for good.

**Fix.** A client is judged only once its generation has ended. Clearing the mark whenever nothing is unsent was considered, but a load balancer reads in bursts, and would be let go with much in hand.

**Test.** `TestAClientIsNotBehindWhileItMayCatchUp`.

**Still open.** A client that is behind at the end, and never closes, still takes the minute: it looks just like a load balancer that is passing the reply on. A shorter wait would cut such replies. `TestKnownAClientThatLaggedHoldsADrainAfterItHasReadAll` shows it.

## Why the rest has no safe fix

HAProxy cuts what it still holds when the gateway's check fails, so the gateway must outlast any reply that a balancer has yet to read. A balancer whose own client has paused sends nothing, and neither does a client that has read all. The only difference is the unread bytes in the peer's kernel. Each way round that trades a bounded wait for a cut reply, or costs every stream:

| Try | Result |
| --- | --- |
| Read the peer's receive window from keep-alive probes | Built as a small program: 8 MiB over loopback, three runs each. With all read, the window was 1.9 to 2.0 MB. With 20 kB unread it was 1.7 to 4.6 MB, and with 200 kB 0.7 to 4.4 MB. The kernel's tuning hides the difference |
| Wait only while health checks keep coming | Not built. It cuts the replies of a balancer that checks slowly, or is paused for a moment |
| Wait only for an address that has checked the gateway | Not built. It cuts them if checks come from another address, or only open a connection |
| Send `Connection: close` with every stream, so that clients close | Not built. A stream's headers go out before anyone knows of a drain, so each would cost a connection, and a client may ignore it |
