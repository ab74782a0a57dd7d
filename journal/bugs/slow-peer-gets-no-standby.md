# A long stream had no standby while its only peer was slow

**Found by** a drain and then a kill among three replicas, on busy cores.

**How it showed.** The drain waited 7.5 s for a place for a new standby, and then ended without one. The kill cost a stream of 128,000 positions 10.5 s.

**Cause.** The third replica had been judged slow. The ranking of places allows for a slow holder, but `Fleet.Place` looked only at those that were serving. So that rank applied only to copies that already existed.

**Fix.** A stream that could not be rebuilt in time may have its standby on a slow holder. Shorter streams and moves still avoid it, since copies add to its load.

**Test.** `TestALongStreamGetsAStandbyThoughItsOnlyPeerIsSlow`. Its stream failed before the rebuild on the slow peer had ended, and now waits 61 ms.

**A wrong lead.** On one busy core, a double kill seemed to make the stage before it run steps twice. That stage had been handed over as slow, and its heir rebuilt positions that the next stage had accepted and had yet to run. An engine's own log cannot tell that from a second run of a step, but the handover's position can.
