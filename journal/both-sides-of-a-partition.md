# Ending a stream that may run beside its resume

With juries, gateways and stages that are cut off from everything else go on serving. Their clients resume on the other side, where nothing can take the old work over. In an outside run that cut two gateways and a replica off for 7 s, all 21 resumable streams there ran for the whole cut. Before juries, the lease stopped them within 2 s.

A gateway now closes a resumable stream whose client has acknowledged nothing for 1.5 s, but only while the fleet may be split.

## When

| Option | Result |
| --- | --- |
| Always, with `TCP_USER_TIMEOUT` | Not built. Stages keep a cut stream for 5 s, so a longer cut between a proxy and all gateways would redo steps, where today it redoes none |
| While this gateway lives on its jury | Not enough. The side that keeps the directory may be the one that loses the clients |
| **Also while the directory keeps a name for a holder that may live on its jury** | Chosen |

## Two wrong tries

- The check first ran in the stream's own goroutine, at each keep-alive. A stream whose client is gone can be stuck in a write, and the test's older stream was never ended. It has its own timer now.
- It then asked the kernel whether it had retransmitted or probed. Three streams still ran for up to 3.9 s. The likely cause is that a packet which is dropped on its own machine counts as neither. Asking only whether an acknowledgement is due, and when the last one came, ended all 30 in time.

Only Linux reports this. Behind a load balancer on the same side of the cut, the stream ends when the balancer gives up.

## Finding a gateway for `status`

With no member, nothing says where the gateways are. `status` remembers their addresses, and takes `--gateway`. It asks on the nodes' own port, where both ends prove the key. The live page's URL was the alternative, but that would send the operator's token to whatever has an old address now, and a cluster with no key has no token.
