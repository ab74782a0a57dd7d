# A gateway that outlived its stages could not restart in an outage

**Found by** a model tester.

**How it showed.** The stages died, and 7 s later the only gateway and the directory did. All but the directory restarted, and nothing ever served.

**Cause.** A guest needs the fleet's incarnation, and the gateway took that from another record in its saved view. There was none. The simulator's gateway also used its own record, and so missed this.

**Fix.** It then takes the incarnation of a stage that has left.

**Test.** `TestAGatewayWhoseViewListsNobodyElseRestartsInAnOutage`. The tester's run now serves after 2 s.

**Cost.** None.
