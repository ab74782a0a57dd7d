# A draining stage took the name of a paused peer

**Found by** a model developer, from reading.

**How it showed.** A draining stage that had lost its name took the lowest free one. If that belonged to a peer whose lease had also ended, the peer stopped when it woke, and the draining stage then left too.

**Cause.** It looked for a name as a newcomer does, who comes to stay. The simulator's stages had always taken a far one.

**Fix.** It looks from number 1,000,000 up.

**Test.** `TestADrainingStageLeavesAPausedPeerItsName`.

**Cost.** None.

**Not chosen.** The peer could wait for its name, but would serve nothing for as long as the drain lasts.
