# A resumed prompt ran with no standby

**Found by** a model tester (`core`).

**How it showed.** A gateway drained during a long prompt. A kill after the first token cost 10 to 16 s.

**Cause.** A resume's standbys waited for its first token, and the old ones were freed after 5 s. Also, a resume's prompt is scheduled as a rebuild, ahead of all copies.

**Fix.** The standbys wait for a second at most. Copies pass a resume's prompt while over a second is exposed.

**Test.** `TestAResumedPromptKeepsItsStandby`.

**Cost.** Such a prompt shares the engine with its exports.

**What failed.** Ending the wait alone left 6.9 s on real processes: the standby was there, and was sent nothing.
