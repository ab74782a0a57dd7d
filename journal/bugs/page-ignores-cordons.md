# The live page showed neither cordons nor guests

**How it showed.** A model tester cordoned one host of three. The page said "12 of 12" serving, where `status` said 8. A guest's card said "serving, epoch 0".

**Cause.** There were two ways to read the status, and the page used the one with no controls.

**Fix.** There is one. A guest's card says "guest" in place of its epoch.

**Test.** `TestLivePageShowsCordonsAndGuests`, in a browser.

**Cost.** One more read of the directory for each view.

## Refusals, and outages

**How it showed.** With the only host cordoned, the page counted 0 refusals where `bench` had 224, and left no incident. While the directory was down, it showed no cordon at all.

**Cause.** No figure counted `ErrDraining`. The gateway's own view, which stands in for the directory, had no controls.

**Fix.** `GatewayStats.RefusedDraining` counts new requests. They are an incident only if no other gateway of the model is open, since a load balancer takes the few of an ordinary drain elsewhere. For that reason they stay out of `baton_gateway_refused_total`, on which an alert fires. In an outage, the page has the controls that its gateway obeys.

**Tests.** `TestACordonedGatewaysRefusalsCountAndAreAnIncidentIfNoOtherIsOpen` and `TestCordonsShowWhileTheDirectoryIsDown`.
