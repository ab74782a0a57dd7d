# A verdict of slowness left a stream with no standby

**Found by** a model tester, as a lead: a kill just after such a verdict cost 10 to 17 s.

**Cause.** The stream moved to its standby, and the slow holder's state was freed, though nothing was wrong with it. A new copy began from nothing, and with two replicas only once the verdict had lapsed. A standby on a slow holder was also dropped if no other could take it.

**Fix.** The binding that hands back becomes its heir's standby, in the way that a resume adopts one: it compares checksums, and copies only what is new. It stays until a better holder has a copy.

**Tests.** Those in `demotion_test.go`. In 120 runs with a kill 0.05 to 4 s after the move, a stream waited over 5 s in 96 before, and in none after.

**Cost.** A slow holder keeps that memory, and imports the new positions. Only streams that are too long to rebuild at once do this.

**What is left.** A binding that is paged out cannot be adopted, so its standby begins empty. One that [had its next input already](queued-stream-leaves-no-standby.md) was missed at first.
