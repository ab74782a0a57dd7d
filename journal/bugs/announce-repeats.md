# `Announce` and `Notify` signalled a stream up to three times between Takes

**Found by** a model tester of the clients and connectors.

**How it showed.** 50 streams filled a line of 50 places, and 30 were never heard of. `Notify` reported each end twice.

**Cause.** Only tokens respected the flag that says a signal is pending. A stream's end, and the first call, did not.

**Fix.** All three go through one function that tests and sets it.

**Test.** `TestAStreamIsAnnouncedOnceBetweenTakes`.

**Cost.** None.

**What did not work.** The report also suggested making the first call only if there is news. That would change what programs are promised, and the flag is enough.
