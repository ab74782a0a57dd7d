# A standby carried a bad prompt to the last replica

**Found by** a model tester (`core2-standby-carries-bad-prompt-to-last-replica`).

**How it showed.** A bad prompt that was long enough to have a standby ended all of three replicas at once, and six of six innocent streams failed.

**Cause.** Only a new rebuild was kept off the last replica. A spare that was there already took over unasked.

**Fix.** The owner asks its policy before a spare takes over. A suspect's standby on a busy last replica waits up to 24 s.

**Tests.** `TestAStandbyDoesNotCarryABadPromptToTheLastReplica`, and `TestAPromptWithAStandbyOutlivesTwoKills` for the limit.

**Cost.** A long innocent prompt that meets two kills beside one busy replica waits up to 24 s.

**What is left.** After that wait a bad prompt ends the last replica, and the others fail unless one is back within 29 s more. With no limit, long innocent prompts would stall as [short ones do](two-kills-strand-prompt.md).
