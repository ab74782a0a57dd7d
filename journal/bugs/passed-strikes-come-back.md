# Strikes that a stream had passed came back, and convicted it

**Found by** the simulator, at seed 94080873.

**How it showed.** A bystander of several bad requests got 422, although it had made four tokens since its earlier strikes.

**Cause.** Passed strikes are withdrawn in the next round. A loss that came sooner dropped them from the generation's own record, but not from the shared one. The next look at that took them for new ones from another gateway, which no token so far disproves.

**Fix.** A new strike first withdraws those that have been passed.

**Test.** `TestStrikesThatAStreamHasPassedDoNotComeBack`.

**Cost.** None was measured.

**A wrong guess.** The conviction rested on an old call, so I first demanded that no token had come since that call. The seed failed again a little later, with all the old strikes at the new length. That showed where they came from.
