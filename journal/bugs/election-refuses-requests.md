# An election in the directory refused requests

**Found by** a model developer, comparing two promises.

**How it showed.** The leading member was killed or frozen four times. With `--lease 200ms`, 16 of 568 requests got 503, and 177 of 647 on a stock etcd. With the default lease on a stock etcd, `/ready` failed.

**Cause.** A gateway refused requests from the moment that its lease lapsed, and an election can take longer than the lease.

**Fix.** It goes on accepting until it has had no renewal for 2.75 s, which covers an election at etcd's defaults. Those requests wait for the lease as running ones do.

**Tests.** The simulator's `TestAnElectionRefusesNoRequest` and `TestALostQuorumRefusesRequests`.

**Cost.** In a real outage, requests are accepted for 0.75 s more with the default lease, and then wait with the others.

**Not chosen.** Raising every lease to 2 s would take away what a short one is for, and would not help on a stock etcd. The pause itself has to stay: a name that may pass on after 200 ms cannot be sure through a longer election.
