# Admission took each stage to have a core of its own

**Found by** a model tester.

**How it showed.** 96 stages shared three cores. Of a burst, 112 prompts were accepted, and first tokens took 45 s.

**Cause.** A prompt's wait counted only the prompts at its own holder.

**Fix.** Stages report their first core, and how much of their engine's time takes a core. A prompt's wait then includes the CPU time of those on the same cores. Pinned stages and engines on devices are spared. The case now accepts 9, which wait up to 4.8 s.

**Test.** `TestABurstIsAdmittedAsFarAsTheCoresCanServeIt`.

**Cost.** A machine with more stages than cores refuses a burst sooner.

| Tried | Result |
| --- | --- |
| Counting only the time that an engine had a core | That fell to a tenth on crowded cores. 49 were accepted, and waited up to 27 s |
| Adding up the machine's backlogs for each holder that is asked | A refusal among 400 stages took 1.6 ms. With 200 on three cores, that starved the gateways, and first tokens took over 15 s in three runs of three. They are now added once for each request, which takes 0.15 ms (`BenchmarkARefusalOnSharedCores`) |
| The same limit for long prompts as for short ones | Two of six long prompts got in, where nothing else was late |
| Sending the first core in every report, also when it is 0 | That one byte alone took a run of `TestCopiesLeaveTheCableToTokens` from 62 to 136 ms, over its limit. Of 60 seeds, three were over it with the byte and none without, at the same median. That tail was not traced |

**A wrong test.** `TestStreamsComeHomeSoonAfterAStagesRestart` killed a first stage and a last, and wanted over half of their streams back. Those of a first stage get a new home by design, so it passed only if the last had more: on three of six seeds. It now wants three quarters of the last one's.

**Not covered.** The CPU time of an engine in another process is not seen.
