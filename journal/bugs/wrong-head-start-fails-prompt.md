# A standby's wrong cached prefix failed a new request

**Found by** the simulator, at seed 4228 of the mode `flaws`.

**How it showed.** A request that began after a conviction failed as `diverged`, though it had met only sound machines.

**Cause.** A later stage still had a prefix that rested on the convicted machine's outputs. A request that starts from such state starts again when the inputs turn out to differ. But here only a standby had found it, and then took over. So the sound first stage was blamed, twice.

**Fix.** An heir's head start counts as reused state.

**Test.** `TestAStandbysWrongHeadStartFailsNoPrompt`.

**Cost.** Such a request computes its prompt again.
