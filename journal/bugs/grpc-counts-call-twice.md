# Connections to members did not go idle, and the race detector could fail a test

**Found by** the race detector, in `TestHundredsJoinAtOnce` on two cores.

**How it showed.** gRPC put a connection into its idle mode while a call was starting on it.

**Cause.** gRPC 1.83 counts a call as ended twice if it was cancelled before it began, as a try at a second member can be. From then on its count of open calls is wrong.

**Fix.** gRPC 1.85.

**Test.** `TestAConnectionGoesIdleAfterATryWasGivenUp`.

**Cost.** None.

**What did not work.** The first two tests passed without the fix: a call survives the idle mode, and a call that is cancelled while it waits is counted once.

## The test that showed it

With the detector on two cores, `TestHundredsJoinAtOnce` failed 5 runs of 5 for lack of CPU. Its 300 clients share one process, which took half a core for 20 s beside three members. While they joined, the median renewal took 0.5 to 1.1 s in the clients, and 0.08 s once they had. A member's gate cannot help with that. Without the detector, two cores left at least 0.97 s of the lease in three runs. With it, three cores left 0.8 and 1.1 s. So the test needs three cores of its own under the detector.

Having `Claim` try again when its lease had ended before its answer came did not help, and was undone: a late try of the first claim then held the name against the second.
