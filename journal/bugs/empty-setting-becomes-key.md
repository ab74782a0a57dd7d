# An empty setting became a key

**Found by** a model tester.

**How it showed.** A script wrote `$KEY name=$NAME` with both unset. `Bearer name=` then worked.

**Cause.** The word counted as the line's setting, and also as its key, since a token may end in `=`.

**Fix.** A line that begins with a setting has a fault.

**Test.** Two cases in `TestLoadKeysWithNamesAndWeights`, which failed without the fix.

**Cost.** None.
