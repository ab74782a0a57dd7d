# A cordon just after a reset erased the earlier ones

**How it showed.** A model tester had a job retry `cordon` through an outage. In 4 of 22 resets it reached the empty directory before the gateway did, and all earlier cordons and shares were gone.

**Cause.** Its value had the higher serial, so the gateway took it.

**A wrong guess.** Having the command start from the gateways' newest value was not enough. A directory that new lists no process to ask, and the script still failed in its third round.

**Fix.** A value lists the last 64 serials that it was made from. A gateway whose own is missing there adds its cordons and shares to the new value, and stores the result.

**Test.** `TestChangesToAnEmptiedDirectoryAreAddedToTheEarlierOnes`.

**Cost.** Up to 900 bytes. That join kept every setting of either side, which was [another bug](change-on-restored-directory-undoes-share.md).
