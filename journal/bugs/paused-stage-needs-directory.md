# With no directory, a pause of a whole stage failed its streams

**Found by** a model reader who checked the guarantees.

**How it showed.** The directory was down, and all replicas of a stage paused for 3 s. Nine streams of nine failed as `stalled`, in the simulator and under `baton up`.

**Cause.** No jury renews a stage that has paused past its lease. It could become a guest only once it had no work, and a gateway takes work away only for a peer. So the stage waited for the directory, with no limit.

**Fix.** It now waits for one lease after it wakes. Then it takes any invitation, and starts anew. Its streams are rebuilt, as they are if the directory is up during the pause. The wait is for a machine that pauses together with its directory, which then renews all leases.

**Test.** `TestStreamsOutlastAPauseOfAWholeStageWithNoDirectory`. Two scripts had pinned waits of 7.5 and 12 s for the directory. Theirs now returns just within the lease, and they still demand that no state is lost.

**Measured.** In 72 simulated runs, with one to three gateways of which any number paused too, the longest wait was 6.6 s. That includes the pause of 3 s. A gateway that did not pause may cut its resumable streams, and clients that gave up after 3 s of refusals lost 21 of 648. None failed with clients that try as long as the proxy does.

**Cost.** If the directory returns between 2 and 29 s after the pause, streams used to go on with their state. They are now rebuilt, and the paused stage's steps in flight run again.

**What lost, by argument.**

- The stage could ask its jury again when it is invited, and so keep its state. That breaks the model's `pause-is-fenced`, and a paused process could return after `free-names`.
- It could become a guest with its state. Then a paused stage that has a successor would [deliver its old epoch's results](guest-delivers-old-epochs-result.md) too.
- The gateway could take the work away with no peer. It cannot tell a pause from the loss of a jury, after which no step may run again.
