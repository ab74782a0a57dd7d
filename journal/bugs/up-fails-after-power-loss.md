# baton up did not start after a power cut

**How it showed.** A model tester shut a file system down unflushed, 8 s after the first `baton up`. The next one exited, since the operator's token was empty. With that file removed, the directory had no quorum.

**Cause.** The token and the members' ports were written with no flush. An unreadable file of ports counted as none, so members with old data got new ports. A keyless gateway's cursor secret was written in the same way.

**Fix.** All three are flushed before they get their names. Of the files that an earlier release left empty, the token is made again, and the other two are named in an error.

**Tests.** `TestAnEmptyTokenFileIsFilled`, `TestOldMembersNeverGetNewPorts` and `TestAnEmptyCursorSecretIsAnError`. None of them cuts the power, which needs root.

**Cost.** Three flushes at the first start.
