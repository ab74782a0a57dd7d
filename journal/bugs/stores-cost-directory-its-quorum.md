# Stores on a member's disk cost the directory its quorum

**Found by** a model tester, whose joining machine never served beside 72 busy stages. The cause was only inferred.

**How it showed.** `bench/workloads/shared-disk.json` on 32 cores: `baton status` found no quorum, and a probe's syncs on that disk took 1.1 s at the p90. An election times out after 0.3 s.

**Cause.** Each store could have 16 MiB on its way to the disk, however many shared it and however slow it was. A member's sync waited behind all of that.

**Fix.** A store syncs its file each time that it has written what the disk last took in 25 ms, between 256 KiB and 8 MiB. So stores that share a disk back off together, with no word between them. What the disk cannot take stays in memory, as before.

| | Before | After |
| --- | --: | --: |
| `BenchmarkSyncBesideManyStores`, worst sync | 1,001 ms | 76 and 88 ms |
| The same, written | 3,872 MB/s | 2,705 and 2,752 MB/s |
| One store alone | 1,429 MB/s | 881 and 947 MB/s |
| The workload at about 550 MB/s, a sync's p90 and worst | 1,081 and 1,646 ms; no quorum | 27 and 560 ms; promises kept |

The last row is one run each. Its second had `--standby always` and a first version of the fix, with 20 ms, 128 KiB and a window that doubled.

**Wrong guess.** That the workload would show the bug each time. It filled the disk only in its first run on a fresh machine, where steps took several times the CPU. Ten later runs wrote 10 to 110 MB/s, and all passed, with or without the fix. Why is not traced.

**Options.** `sync_file_range` in place of `fdatasync`, and a rest after each slow sync, were built, but got only such light runs. The first leaves the device's cache for the member to flush. A lock among a host's stores was rejected on paper: a paused stage would hold it.

**Test.** `TestManyStoresHoldUpNoOtherSync`. With a fixed window of 8 MiB, a sync waits 2.6 s.

**Cost.** About a third of the store's peak rate. A disk whose every sync takes over 25 ms gets only 256 KiB a sync from each store.
