# A resume preferred an heir that had hardly begun

**Found by** random scripts in the simulator.

**How it showed.** A resume came while an heir was rebuilding, and ran 43 steps again whose results the old holder had.

**Cause.** A binding that was in a call gave the number of its inputs as its results. The call covered only a few of them.

**Fix.** It gives the end of that call.

**Test.** `TestACallInFlightCountsOnlyItsOwnPositions`.

**Cost.** None.
