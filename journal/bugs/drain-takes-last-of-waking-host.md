# A drain ended the last replica on a host that woke

**Found by** a model tester.

**How it showed.** The host of a stage's last replica was paused past its lease. `drain --host` with no `--force` cordoned it, ended it when it woke, and exited 0. Every request then failed. `cordon` left it cordoned.

**Cause.** The check for a last replica knew the place's jobs only from the directory's serving rows. A lapsed process has none, though [the command waits for it](drain-misses-paused-host.md).

**Fix.** A process at the place that is silent or has lapsed counts as serving, unless it is seen to have ended.

**Test.** `TestALapsedStageCountsAtItsHostUnlessItHasEnded`. The tester's script passes for both commands.

**Cost.** For an hour after the machine of a last replica has vanished, its cordon needs `--force`.

**Not chosen.** Counting every unlisted process at the place would refuse any cordon in a fleet of guests, whose peers are unlisted too.
