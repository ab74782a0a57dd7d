# `endpoint` called live holders fenced, and gave up in an outage

**Found by** model testers: in the report "engines", and in a later test of the clients.

**How it showed.** After a cut of 12 s, both ends of a link got `ErrFenced` under unchanged epochs, and lost what was
queued. An endpoint's own `Release` gave the same error. `Dial` failed if the directory was away for 2 s.

**Cause.** Every end of a session became `ErrFenced`, and a listener gives its dialer up after 10 s. `Dial` retried only two errors.

**Fix.** An accepted link waits for its dialer for as long as that holds its name. The dialer first confirms that its
`Dial` has succeeded, since one that gave up during a cut would leave the listener waiting for ever. `Release` ends links
with `ErrClosed`, and an ending that says nothing of the peer's name is `ErrBroken`. `Dial` retries until its context ends.

**Tests.** Those in `endpoint/endings_test.go`.

**Cost.** One more message for each link. A server that ends quietly on `ErrFenced` should expect `ErrBroken` too.
