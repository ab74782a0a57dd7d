# A large state cost the spare its lease

**How it showed.** A model tester moved a snapshot of 511 MiB on a busy host. In 3 of 8 moves the spare lost its name, and `Serve` still returned nil.

**Cause.** The state went through gob, which copies it whole several times. The tester saw collections of up to 2.8 s. That they waited for those copies is inferred.

**Fix.** Only 16 MiB of bodies go in the gob. The rest follows raw, and is copied a MiB at a time into one buffer. `Serve` checks its name before it returns.

**Test.** `TestAMoveCopiesALargeStateLittle`. The two sides and their transport allocated 13.5 times the state, and now 3.9 times.

**Cost.** An older spare refuses a handover of over 16 MiB, and the state waits for a newer one. Sending everything raw would be simpler, but then no service could move back to the older release.
