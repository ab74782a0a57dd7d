# A repair of a few positions waited behind a rebuild of 12 s

**Found by** a model developer, with the simulator's runs of long histories.

**How it showed.** A stream whose standby lacked 48 positions waited 15 s after one loss.

**Cause.** Rebuilds went longest first, unless they fitted one slice. Its heir had also been given a race for another stream's whole history.

**Fix.** A stream's rebuild that can still be within 5 s goes before the rest. Among those the longest still goes first.

**Test.** `TestAShortRepairPassesALongRebuild`.

**Cost.** A rebuild that is late anyway is later by the short ones.

**What did not work.** Leaving resumed prompts out of the first group starved them when memory was short. Giving that group up whenever memory was short mixed two orders in one queue, and waits passed 5 s.
