# A gateway forgot each second that it had taken a cell over

**Found by** a model tester.

**How it showed.** With two cells' gateways cut from each other, 12 of 15 requests got 429 while half of the fleet was idle.

**Cause.** A cell that is taken over has no contacts. The relay forgot the gateways that were no contact, and with them the silence on which the takeover rested.

**Fix.** A lost gateway is remembered and dialed for as long as it is listed. That costs one link for each.

**Test.** `TestAGatewayServesACellForAsLongAsItsGatewaysAreLost`.
