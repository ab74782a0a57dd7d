# One cordon made a proxy give up a whole load balancer

**How it showed.** A model tester cordoned one of two gateways behind a balancer. Its neighbour got no request while 14 of 54 were refused. With one balancer, the proxy's `/ready` became HAProxy's 404.

**Cause.** A cordoned gateway keeps its pulse open, and that spoke for the URL for good. The shipped HAProxy file also denied `/ready`, which the proxy falls back on.

**Fix.** While a pulse says that its gateway cannot serve, the pool asks the same URL for another twice a second, and changes over if that one is ready. HAProxy passes `/ready`.

Hanging up first is simpler, but one slow dial to a draining gateway would pass for a freeze, and end its quiet streams.

**Test.** `TestABalancerIsNotJudgedByItsCordonedGateway`.

**Cost.** Two connections a second from each proxy to each gateway that cannot serve.
