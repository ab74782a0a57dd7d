# Admission takes each stage to have a core of its own

**Found by** a model tester. **Open.**

**How it shows.** 96 stages share three cores. Of a burst, 112 prompts are accepted, and first tokens take 45 s.

**Cause.** A prompt's wait counts only the prompts at its own holder.

**Tried.** Stages report their first core, and how much of their engine's time takes a core. A prompt's wait then includes the CPU time of those on the same cores. Pinned stages and engines on devices are spared. The case accepted 45 and 49, which waited up to 24 and 27 s. That is within the case's limit, and still far too many.

**Why so many.** On crowded cores an engine's measured share fell to a tenth, while its cost for a position hardly rose. The share now includes the time spent waiting for a core. In one run since, 9 were accepted, and waited up to 6.9 s.

**Not covered.** The CPU time of an engine in another process is not seen.

**Test.** `TestABurstIsAdmittedAsFarAsTheCoresCanServeIt`.
