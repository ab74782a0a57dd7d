# A cordon was confirmed while the load balancer still sent requests

**Found by** a model tester.

**How it showed.** Behind the shipped HAProxy file, a script switched a machine off as soon as `drain --host` returned. Four of eight clients had no answer after 38 s.

**Cause.** Only the HTTP server's shutdown waited out the last check that had passed. The command did not.

**Fix.** A gateway counts as open to requests for as long as a passed `/ready` holds.

**Test.** `TestACordonIsNotConfirmedWhileAPassedCheckHolds`.

**Cost.** Behind a balancer, the commands take about 2 s more.
