# Kept results held inputs that no limit counted

**Found by** a model tester, as a lead, and then by reading.

**How it showed.** A stream that ended in its prompt left 512 KiB of inputs with its results, which counted as 3 KB. A flood of hang-ups could leave that much for each, for 37 s, beyond `--memory`.

**Cause.** Inputs were freed with the state only if all had been computed. A binding with no state never computes the rest.

**Fix.** They always go with the state. Their checksums stay, which is all that a resume compares.

**Test.** `TestKeptResultsHoldNoMoreThanIsCounted`.

**Cost.** None.
