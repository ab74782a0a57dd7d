# A true first start was refused once a gateway had restarted

**Found by** a model tester, who was checking the fix for empty members. That fix caused it.

**How it showed.** A gateway of a new cluster restarted before `baton free-names --first-start`. The command said that there had been an earlier directory, and every node stayed a guest.

**Cause.** The gateway reported its predecessor's exit, which stored a roll. Any roll counted as word of an earlier fleet.

**Fix.** Only a roll that awaits somebody does.

**Test.** `TestOnlyAnEarlierFleetRefutesAFirstStart`.

**Cost.** One more read.
