# A long stream fails after its gateway was away for 9 s

**Found by** a model tester, who tried the fix that keeps a silent gateway's results.

**How it showed.** A stream had 9,000 tokens on four stages, and its gateway was paused for 9 s. The stages then rebuilt one after another, which can pass the 30 s limit.

**Cause.** As in [a resume with no state](stateless-resume-rebuilds-in-turn.md), whose fix covers a gateway that has lost its name. One that has kept it takes nothing over, and so did not learn which stages had no state. The simulator showed that case.

**Fix.** A stage that frees an absent owner's state says so, and the owner hands all such stages over together.

**Test.** `TestStagesThatKeptOnlyResultsRebuildTogether`.

**Cost.** One more flag in a message. A token that had stopped halfway can still wait for two rebuilds, with four stages as with seven.
