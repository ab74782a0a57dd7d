# A cordon blocked kubectl drain

**How it showed.** A model tester cordoned a node with two gateways, and then drained it in Kubernetes. Neither pod was evicted.

**Cause.** A cordoned gateway is not ready, and a budget that is already spent protects unready pods.

**Fix.** The gateways' budget always lets an unready pod go.

**Test.** `TestOnlyGatewaysMayAlwaysBeEvictedWhileUnready`.

**Cost.** Gateways that are unready for another reason can be evicted together. Each still drains.

**A wrong first try** changed the budget of every Deployment. But stages with no lease are unready too, so an outage could have let all replicas be evicted at once.
