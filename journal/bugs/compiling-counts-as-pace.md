# An engine that compiled at its first prompt looked slow

**Found by** a model tester, as a lead: a first burst of 20 requests had 19 refusals.

**Cause.** Admission goes by [the warm-up's pace](cold-engine-takes-whole-burst.md) until an engine has made two calls. The warm-up timed its only prompt, which is the call that compiles. A minute of that made 10 ms a position look like 1.3 s.

**Fix.** The warm-up runs two prompts, and times the second.

**Test.** `TestThePaceLeavesOutCompiling`.

**Cost.** A stage starts later by one prompt of 48 positions.
