# Upgrading two machines to the letter refused requests

**Found by** a model tester.

**How it showed.** Behind the shipped HAProxy, up to 56 requests got 503 `draining` in about one change of settings in four, when the second gateway was stopped as soon as the first new one was ready.

**Cause.** A drain waits until a load balancer can have found another gateway, but looked only at gateways of its own model and protocol. The project's own trial of an upgrade slept a second that the documents did not mention.

**Fix.** A new gateway of any version puts the drain off, for at most that second. The steps of an upgrade have the pause too, since the last release's gateways do not wait at all.

**Test.** `TestADrainGivesALoadBalancerTimeToFindAnotherVersion`.

**Cost.** A drain may begin up to 1 s later when another model's gateway has just started.

**What did not work.** Counting every gateway alike, as the tester proposed, would let an old gateway of another model, behind another balancer, end the wait.
