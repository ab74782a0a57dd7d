# A gateway with no name never becomes a guest

**Found by** a model tester. **It is open, and no fix was tried.**

**How it shows.** A gateway pauses in an outage, and the directory returns wiped. The gateway wakes, learns that its lease has ended, and starts anew. The directory fails again before it gives out names. That gateway's streams fail, and it refuses requests while the others serve.

**Cause, by reading.** A new instance has no tenure, so it never counts as stranded. Only a process that is starting becomes a guest without that.

**What may fix it.** It could become a guest once the directory has been silent for a lease, as at a start.

**Test.** `TestKnownTheDirectoryGoesJustAsAGatewayStartsAnew`.
