# A second rebuild of the same positions passed for progress

**Found by** a model tester, who made a script go by what was computed.

**How it showed.** An heir rebuilt a lost prefix for 4.5 s, and was lost too. The next was ten times slower. Its request got no further for 45 s, and did not fail.

**Cause.** A stage told how far it had got only every 5 s, so the gateway took the second heir's positions for new.

**Fix.** In a rebuild, or behind its reader, it also tells after each 0.1 s of work, with its next message. A loss leaves less than that untold, and an heir's first news already counts for nothing.

**Test.** `TestARebuildOfWhatALostHeirComputedIsNoProgress`, which failed without the fix.

**Cost.** Ten small messages a second from a stage that rebuilds. That request now fails as `stalled`, as the limit of 30 s says.
