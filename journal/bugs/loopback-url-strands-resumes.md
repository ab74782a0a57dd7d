# A gateway passed resumes on to itself

**How it showed.** A model tester put each machine's `--http` on loopback, as behind a TLS proxy. A resume of another version got 409, though a gateway of that version served.

**Cause.** A URL on loopback counted as private, and so as usable, even if it was another machine's.

**Fix.** A host that means "this machine" is used only between nodes whose addresses show one machine. Otherwise the resume takes a tunnel. That also holds without `--tls`, for `https`, and for an unspecified address.

**Test.** `TestAnotherMachinesLoopbackIsReachedThroughATunnel`.

**Cost.** None known. A tunnel for every such URL would be simpler, but would strand a program's own server on the same machine that does not call `AcceptRelays`.
