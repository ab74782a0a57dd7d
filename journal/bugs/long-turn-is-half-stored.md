# Only the start of a long turn was stored

**Found by** a model tester (`record`).

**How it showed.** The turn after one of 50,000 positions found 21,824, and computed the rest.

**Cause.** An ended binding was dropped after 5 s, even while its paced save went on.

**Fix.** The 5 s count from the save's last progress.

**Test.** `TestALongTurnIsStoredWhole`.

**Cost.** The state stays in the engine for longer, unless its memory is needed.

**What failed.** The first test passed without the fix: its turn of 24,000 positions was saved within the 5 s. It now has 64,000, of which 37,952 are stored without the fix.
