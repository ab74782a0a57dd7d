# A holder that was killed in Move blocked every successor

**How it showed.** A model tester killed a holder while `Move` waited for a spare, under a directory prefix with no gateway. Each later `Serve` took the name and hung.

**Cause.** A successor only looked the notice up. Where nothing reaps, only a claim removes a dead holder's record. A successor in the middle of a transfer would have waited for a silent giver in the same way.

**Fix.** A successor keeps claiming the notice, beside the transfer, and ends the transfer when the notice goes. See [the rule](stopped-spare-loses-state.md).

**Test.** `TestAFaultAtEachStepOfAMove`, whose directory has no reaper. In 14 of its 96 cases nobody served.

**Cost.** A few refused claims for each move. A watch would be cheaper, but reaps nothing.
