# Cordoning two machines in turn refused requests

**How it showed.** A model tester ran `uncordon` for one host and at once `cordon` for the other, behind HAProxy. In 12 turns, up to 71 requests got 503.

**Cause.** The second gateway refused before the balancer's next check of the first. A drain waited for that, and a cordon did not.

**Fix.** Both use the same wait, and the command counts the gateway as open until it is over. A gateway that starts under a cordon does not wait, since nobody depends on it.

**Test.** `TestACordonWaitsUntilABalancerKnowsAnotherGateway`.

**Cost.** Such a cordon takes up to a second longer.
