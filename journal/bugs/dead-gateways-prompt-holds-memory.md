# A dead gateway's prompt keeps new requests out for 37 s

**Found by** a model tester, who tried the fix that keeps a silent gateway's results.

**How it showed.** A gateway was killed during a prompt whose outputs took most of a stage's memory. The idle cluster refused another such request for 38 s.

**Cause.** A prompt's outputs were all kept as results, also those that the next stage had.

**Fix.** Those count as free, and are forgotten when the memory is wanted. They stay until then, since they shorten the rebuild if the gateway comes back.

**Test.** `TestDeliveredOutputsOfAnAbsentGatewayMakeWay`.

**Cost.** If they have gone and the gateway does come back, the stage recomputes them for the next stage's heir.
