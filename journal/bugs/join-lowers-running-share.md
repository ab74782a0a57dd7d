# A join of the controls turned a share of 100% into 0%

**Found by** a model tester.

**How it showed.** A version that was gone still had 100%, and a new one was given 100%. The directory lost its disk, and took a cordon before the gateways were back. The new version then had 0%.

**Cause.** `baton share` adds up only the versions that run. The join added up all of them, and lowered them in the order of their names.

**Fix.** If the joined shares are those of one side, they stay as they are, with their ranges. Otherwise the earlier words give way to the later.

**Test.** `TestAJoinKeepsTheShareThatWasGivenLast`.

**Cost.** None was found.

**A wrong guess.** Ordering by the date of each word alone broke a test, since the last release's shares have none. The newer side wins a tie.
