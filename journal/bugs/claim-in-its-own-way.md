# A restart of the directory ended a stage that was claiming its name

**Found by** a model tester, checking the fix for restored members.

**How it showed.** A healthy stage exited, saying that another process had taken its name.

**Cause.** Its claim committed, and the member died before it answered. The restart lifted the epochs, so the claim began again with a new token, and found its own first record.

**Fix.** A claim whose era has ended first deletes whatever it may have written.

**Test.** `TestAClaimThatARestartCutShortIsNotInItsOwnWay`.

**Cost.** One more write in that case.
