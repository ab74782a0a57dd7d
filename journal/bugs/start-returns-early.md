# `baton start` returned before a member served

**Found by** a model tester (report "operator").

**How it showed.** `status` right after `baton start directory/1` showed it unreachable. A script that restarts members in turn could take the quorum away.

**Cause.** A member tells `up` that it is ready once it listens, since the first ones cannot serve until the others start.

**Fix.** `start` also waits, for up to a minute, until the member serves, unless the directory has no quorum.

**Test.** `TestStartReturnsOnceAMemberServes`.

**Cost.** The command takes as long as the member's catching up.
