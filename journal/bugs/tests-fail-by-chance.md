# Tests that failed by chance

**Found by** a CI run that failed with no change, and then by loops of the tests under the race detector on crowded cores.
In each case the test was wrong. The product is unchanged.

| Test | Cause | Fix |
| --- | --- | --- |
| `TestAHolderWhoseNameASecondClusterHasGoesOnAsAGuest`, and others that use `awaitJuries` | The helper saw the jury in the store, and the test then cut the holder off before the write's reply had reached it. Such a holder cannot rely on its jury | Wait for a renewal of that heartbeat |
| `TestAStageThatStartedAsAGuestLeavesWhenItIsReplaced` | The guest began a few milliseconds before the move. Its notice took longer than that, so it seemed to have begun after the move | The guest is older than a notice can be |
| `TestWhatARequestKeepsCountsAgainstItsKeyUntilItEnds` | It sent eleven prompts to a held stage, which could refuse them before they filled the memory | Send one, check its charge, and size the memory by that |
| `TestAnUnreadReplyIsNotKeptAsJSON` | Buffers that come and go took 400 to 690 KB, where the limit left 640 KB | The reply is four times as large, and the limit is still three quarters of it |
| `TestLivePageKnowsWhatIsMissingThroughARestart` | It kills four stages and wants one incident, but the gateway saw one exit over 0.5 s after the others. Probably a thread of that one was waiting for the disk. It failed once, and that cause is not confirmed | Stop all four, which waits for such threads, and then kill them |
| The Llama engine's `test_modeltest_passes` | A command had 120 s, which no promise asks for | It has 900 s |
| `PATIENCE` in the Python tests, which was not seen to run out | A real engine took half of its 60 s to be replaced | It is 180 s |

Two hazards were removed without having been seen to fail. The SDKs' tests chose ports in the range of the directory's tests,
which run beside them. And two lanes could run `micromamba` on one cache at the same time.

**Left.** With about thirty runnable threads to a core, the first test still failed in 4 runs, against 8 before. So did dozens of
others, since leases lapse then. With a few threads to a core, it passed 160 times of 160.
