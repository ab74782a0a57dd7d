# `drain --dir` ended another cluster's process

**Found by** a model tester (report "operator").

**How it showed.** In a shell with production's `BATON_DIRECTORY`, `baton drain fake/r0/s0 --dir trial` ended production's stage and exited 0. `status` and `trace` went there too.

**Cause.** `--dir` has a default, so the commands asked only whether a directory was set, and not where it came from.

**Fix.** The command line beats the environment. Both flags together are refused. So is neither, when the variable names one cluster and another runs in the default folder: `baton up` and then `baton drain NAME` was the same mistake with no flag at all.

**Test.** `TestTheCommandLineChoosesTheCluster` and `TestACommandThatCouldMeanTwoClustersIsRefused`.

**Cost.** A script that gave both flags must drop `--dir`, which had no effect.
