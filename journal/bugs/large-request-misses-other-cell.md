# A request that fitted only another cell got 400

**Found by** a model tester.

**Cause.** Only a refusal for load sent a request on to another cell.

**Fix.** A request that outgrows its own cell waits for every cell's bid, and tries each. If one could hold it but is full, the client gets that 429.

**Test.** `TestARequestGoesToTheOnlyCellThatCanHoldIt`.

**Cost.** A request that fits nowhere is sent to each cell before its 400. Putting its size in the question would save that, at the price of another field.
