# A move ended a stage that its successor could not replace

**How it showed.** A model tester moved a last replica to a firewalled port, and to a cordoned host. The old process exited 0, and requests were refused from then on.

**Cause.** The newcomer compared settings, and then asked the holder to drain.

**Fix.** It first waits until its place is not cordoned, and a gateway says that it can use it. If the holder dies meanwhile, it takes the name as before. The guide's command now has a port that the deployment guide opens.

The first try waited for ever: gateways passed no verdict on an incoming process. They now do, and only keep it out of the directory.

Refusing was the alternative, but a gateway's "not yet" looks like its "never".

**Test.** `TestAMoveToACordonedHostWaits`.

**Cost.** A move starts only after a gateway's next look at its stages, which comes every 0.5 s.
